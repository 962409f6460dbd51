package clientconn

import (
	"errors"
	"net"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWaitForInput(t *testing.T) {
	const sizeBytes = 10_000
	for name, test := range map[string]struct {
		timeout time.Duration
		finish  func(client *net.TCPConn) error
	}{
		"complete": {time.Hour, func(client *net.TCPConn) error { _, err := client.Write(make([]byte, sizeBytes-1)); return err }},
		"closed":   {time.Hour, (*net.TCPConn).CloseWrite},
		"timeout":  {200 * time.Millisecond, func(*net.TCPConn) error { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer listener.Close()
			client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
			require.NoError(t, err)
			defer client.Close()
			server, err := listener.AcceptTCP()
			require.NoError(t, err)
			defer server.Close()

			const finishDelay = 50 * time.Millisecond
			startTime := time.Now()
			_, err = client.Write([]byte{1})
			require.NoError(t, errors.Join(err, server.SetReadDeadline(startTime.Add(test.timeout))))
			finishErrors := make(chan error, 1)
			time.AfterFunc(finishDelay, func() { finishErrors <- test.finish(client) })
			if WaitForInput(NewContext(t.Context(), server), sizeBytes); time.Since(startTime) < finishDelay {
				t.Error("WaitForInput has returned after the first byte")
			}
			require.NoError(t, errors.Join(<-finishErrors, server.SetReadDeadline(time.Now().Add(time.Minute))))
			buffer := make([]byte, sizeBytes)
			if _, err := server.Read(buffer); err != nil || buffer[0] != 1 {
				t.Fatalf("first byte %d and error %v, expected 1", buffer[0], err)
			}
			if name != "closed" { // A later wait ends with one byte again.
				time.AfterFunc(finishDelay, func() { _, err := client.Write([]byte{2}); finishErrors <- err })
				_, err := server.Read(buffer)
				require.NoError(t, errors.Join(err, <-finishErrors))
			}
		})
	}
}
