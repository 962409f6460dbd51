package peer

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

var testTopology = &topology.Topology{ClusterName: "main", ClusterID: "own", InitialShards: [][topology.ReplicaCount]topology.Node{
	{{Name: "s1r1", Shard: 1}, {Name: "s1r2", Shard: 1, Replica: 1}, {Name: "s1r3", Shard: 1, Replica: 2}},
}}

func TestHandshake(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*hello)
		expectedRefusal string
	}{
		"same release":    {func(*hello) {}, ""},
		"next release":    {func(h *hello) { h.Version++ }, ""},
		"added shard":     {func(h *hello) { h.Sender = member{NodeName: "s2r1", Shard: 2} }, ""},
		"version 1":       {func(h *hello) { h.Version, h.MinVersion, h.ClusterID = 1, 0, "" }, "and the caller 1 to 1"},
		"version 2":       {func(h *hello) { h.Version, h.MinVersion = 2, 2 }, "and the caller 2 to 2"},
		"later release":   {func(h *hello) { h.Version, h.MinVersion = 99, 98 }, "and the caller 98 to 99"},
		"other cluster":   {func(h *hello) { h.ClusterID = "other" }, `cluster_id "own", and the caller in "main" with cluster_id "other"`},
		"moved sender":    {func(h *hello) { h.Sender.Replica = 2 }, `"s1r2" is replica 3 of shard 1 in the caller's`},
		"moved receiver":  {func(h *hello) { h.Replica = 2 }, `"s1r1" is replica 3 of shard 1 in the caller's`},
		"unlisted sender": {func(h *hello) { h.Sender.NodeName = "renamed" }, "absent in the receiver's"},
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			server := NewServer(ServerConfig{Topology: testTopology, NodeName: "s1r1", Logger: slog.New(slog.NewTextHandler(&log, nil))})
			clientEnd, serverEnd := newPipeTransports()
			server.serveTransport(serverEnd, "test")
			message, stream := newHello(testTopology, "s1r2", "s1r1", minProtocolVersion), &Stream{connection: newConnection(clientEnd)}
			test.change(&message)
			err := exchangeHello(stream.connection, message)
			server.Close()
			if test.expectedRefusal == "" {
				if version := stream.GetProtocolVersion(); err != nil || version != maxProtocolVersion {
					t.Fatalf("version %d, error %v; expected version %d", version, err, maxProtocolVersion)
				}
				return
			}
			if !errors.Is(err, ErrRefused) {
				t.Fatalf("error %v, expected ErrRefused", err)
			}
			require.Contains(t, fmt.Sprint(err), test.expectedRefusal)
			require.Contains(t, log.String(), "WARN", "mismatch")
		})
	}
}

func TestPreviousReleaseCallsOnStreamsUntilItIsExcluded(t *testing.T) {
	server := newTestServer()
	defer server.Close()
	connectPreviousRelease := func() (*connection, error) {
		clientEnd, serverEnd := newPipeTransports()
		server.serveTransport(serverEnd, "test")
		message, connected := newHello(testTopology, "s1r2", "s1r1", minProtocolVersion), newConnection(clientEnd)
		message.Version = minProtocolVersion
		return connected, exchangeHello(connected, message)
	}
	connected, err := connectPreviousRelease()
	require.NoError(t, err)
	callList := func() (response []string, err error) {
		connected.appendHeader(frameCall, timeoutBytes+len(listMethod.name))
		connected.output.Write(appendCall(t.Context(), nil, listMethod.name))
		stream := &Stream{ctx: t.Context(), connection: connected}
		require.NoError(t, stream.Send([]string{"value"}))
		if err := stream.Receive(&response); err != nil {
			return nil, err
		}
		return response, stream.Wait()
	}
	if response, err := callList(); err != nil || len(response) != 1 {
		t.Fatalf("response %q, error %v; expected the request", response, err)
	}
	server.ExcludeReleasesBefore(clusterformat.Version4)
	if _, err := callList(); !errors.Is(err, ErrTransport) {
		t.Errorf("call on an open connection: error %v, expected a transport failure", err)
	}
	if _, err := connectPreviousRelease(); !errors.Is(err, ErrRefused) {
		t.Errorf("new connection: error %v, expected ErrRefused", err)
	}
}

func TestSessionOfVersion4EndsAtFinalization(t *testing.T) {
	server := newTestServer()
	defer server.Close()
	connectVersion4 := func() (*connection, error) {
		clientEnd, serverEnd := newPipeTransports()
		server.serveTransport(serverEnd, "test")
		message, connected := newHello(testTopology, "s1r2", "s1r1", sessionProtocolVersion), newConnection(clientEnd)
		message.Version, message.IsSession = sessionProtocolVersion, true
		return connected, exchangeHello(connected, message)
	}
	server.ExcludeReleasesBefore(clusterformat.Version4)
	connected, err := connectVersion4()
	require.NoError(t, err)
	multiplexer := newMultiplexer(connected)
	exchangePing := func() error {
		multiplexer.sendFrame(framePing, 0, nil)
		_, _, _, err := multiplexer.receiveFrame()
		return err
	}
	require.NoError(t, exchangePing())
	server.ExcludeReleasesBefore(clusterformat.Version5)
	if exchangePing() == nil {
		t.Error("the open session has answered, expected its end")
	}
	if _, err := connectVersion4(); !errors.Is(err, ErrRefused) {
		t.Errorf("new session: error %v, expected ErrRefused", err)
	}
}
