package clientconn

import (
	"errors"

	"golang.org/x/sys/unix"
)

func isClosedByPeer(descriptor int) bool {
	requests := [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}} // POLLHUP and POLLERR are implied.
	for {
		if readyCount, err := unix.Poll(requests[:], 0); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
