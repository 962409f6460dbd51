package clientconn

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCheckDetectsDisconnectionBehindUnreadData(t *testing.T) {
	for name, disconnect := range map[string]func(client, server *net.TCPConn) error{
		"FIN":    func(client, _ *net.TCPConn) error { return client.Close() },
		"RST":    func(client, _ *net.TCPConn) error { return errors.Join(client.SetLinger(0), client.Close()) },
		"server": func(_, server *net.TCPConn) error { return server.Close() },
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

			ctx := NewContext(t.Context(), tls.Server(server, nil))
			_, err = client.Write([]byte("unread"))
			require.NoError(t, err)
			require.NoError(t, Check(ctx))
			require.NoError(t, disconnect(client, server))
			for deadline := time.Now().Add(time.Minute); !errors.Is(Check(ctx), ErrDisconnected); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("Check returned %v, expected %v", Check(ctx), ErrDisconnected)
				}
			}
			require.NoError(t, Check(t.Context()))
		})
	}
}
