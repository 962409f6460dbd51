package replica

var ContinueScrubPass = (*Host).continueScrubPass
