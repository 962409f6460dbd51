//go:build !linux

package cores

// RaiseTimerSlack does nothing outside Linux.
func RaiseTimerSlack() {}
