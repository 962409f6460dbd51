package cores

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack = 300 * time.Microsecond

// RaiseTimerSlack lets the kernel wake each thread up to timerSlack after its timeout. The monitor thread of the Go runtime otherwise
// wakes 10,000 times a second beside a disk, which is an eighth of a coordinator's CPU time. A node gains nothing (journal/drain-cpu.md).
func RaiseTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // A failure changes nothing.
}
