//go:build !linux

package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// pollHangUp is the poll event for a socket that the other end has closed.
const pollHangUp = unix.POLLHUP

// setUserTimeout does nothing outside Linux.
func setUserTimeout(uintptr, time.Duration) {}
