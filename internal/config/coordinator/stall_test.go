package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

func TestMain(m *testing.M) {
	stallProbeTimeout = 200 * time.Millisecond
	m.Run()
}

func TestStalledMemberIsReportedUntilItResumes(t *testing.T) {
	t.Parallel()
	cluster := config.New("")
	member := cluster.AppendCoordinator(config.LoopbackHost)
	member.ClientPort, member.PeerPort = 0, 0 // The kernel chooses them.
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	gate := newRequestGate()
	p, err := newProcess(cluster, *member, t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer p.peerServer.server.Close()
	server, err := p.startServer(ctx, gate)
	require.NoError(t, err)
	defer server.Close()
	defer stopServer(server, gate)
	client, err := Connect(&config.Config{EtcdEndpoints: []string{server.Clients[0].Addr().String()}})
	require.NoError(t, err)
	defer client.Close()
	waitForStallState := func(isStalled bool) {
		t.Helper()
		for {
			status := new(Monitor).ListMembers(ctx, cluster, client, NoHashes)[0]
			if status.IsStalled == isStalled && status.HasQuorum != isStalled && (status.Error != "") == isStalled {
				return
			}
			if !wait.Sleep(ctx, 100*time.Millisecond) {
				t.Fatalf("status %+v, expected IsStalled = %t", status, isStalled)
			}
		}
	}
	waitForStallState(false)
	// The lock blocks the application of the next entry, as a stalled write does.
	transaction := server.Server.Backend().BatchTx()
	transaction.LockOutsideApply()
	unlock := sync.OnceFunc(transaction.Unlock)
	defer unlock()
	go func() { _, _ = client.Put(ctx, "key", "value") }()
	waitForStallState(true)
	unlock()
	waitForStallState(false)
}
