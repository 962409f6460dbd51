//go:build !linux

package drill

// pinProcess does nothing: a local cluster reserves CPUs only on Linux.
func pinProcess([]int) error { return nil }
