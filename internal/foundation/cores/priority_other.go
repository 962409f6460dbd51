//go:build !linux

package cores

// lowerThreadPriority does nothing, because only Linux has a nice value for each thread.
func lowerThreadPriority(Priority) {}
