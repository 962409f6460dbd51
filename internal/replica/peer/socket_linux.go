package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// pollHangUp is the poll event for a socket that the other end has closed.
const pollHangUp = unix.POLLRDHUP

// setUserTimeout makes a socket fail when its output stays unacknowledged for timeout.
func setUserTimeout(descriptor uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())) // After a failure the system's timeout applies.
}
