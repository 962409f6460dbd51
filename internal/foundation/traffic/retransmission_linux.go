package traffic

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minRetransmissionTimeout replaces the 200 ms that the loss of a message's last packet costs by default. The kernel adds
	// the measured round trip to it. journal/tail-latency.md has the measurements.
	minRetransmissionTimeout = 20 * time.Millisecond
	// tcpRTOMinOption is TCP_RTO_MIN_US, which Linux has since 6.15.
	tcpRTOMinOption = 45
)

// ShortenRetransmission makes connection repeat a lost packet sooner. An older kernel refuses that, which costs only latency.
func ShortenRetransmission(connection *net.TCPConn) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMinOption, int(minRetransmissionTimeout.Microseconds()))
		})
	}
}
