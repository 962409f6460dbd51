package cores

import (
	"syscall"
	"time"
)

// GetProcessCPUTime returns the CPU time that all threads of this process have used.
func GetProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
