package cores

import "golang.org/x/sys/unix"

// lowerThreadPriority adds increment to the nice value of the calling thread. If a sandbox forbids that,
// the thread keeps its priority, which costs only latency.
func lowerThreadPriority(increment Priority) {
	const niceOffset = 20 // The system call returns niceOffset minus the nice value.
	threadID := unix.Gettid()
	if value, err := unix.Getpriority(unix.PRIO_PROCESS, threadID); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, niceOffset-value+int(increment))
	}
}
