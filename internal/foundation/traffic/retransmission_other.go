//go:build !linux

package traffic

import "net"

// ShortenRetransmission does nothing, because only Linux has the socket option.
func ShortenRetransmission(*net.TCPConn) {}
