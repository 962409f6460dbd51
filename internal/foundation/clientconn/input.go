package clientconn

import (
	"context"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxTLSBufferedBytes is the most that crypto/tls reads ahead.
const maxTLSBufferedBytes = 96 << 10

type tlsKey struct{}

// WaitForInput returns when sizeBytes can be read from the connection of ctx, when that has ended, or at its read deadline, which the
// caller must set. It can also return earlier, and reads nothing. The kernel wakes it once, whereas a loop of reads is woken for each packet.
func WaitForInput(ctx context.Context, sizeBytes int) {
	socket, hasSocket := ctx.Value(socketKey{}).(syscall.RawConn)
	if ctx.Value(tlsKey{}) != nil {
		sizeBytes -= maxTLSBufferedBytes
	}
	if !hasSocket || sizeBytes <= 1 {
		return
	}
	// The following read reports any failure of the connection.
	setLowWaterMark := func(markBytes int) {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, markBytes)
		})
	}
	setLowWaterMark(sizeBytes)
	defer setLowWaterMark(1)
	_ = socket.Read(func(descriptor uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return readyCount > 0 || err != nil
	})
}
