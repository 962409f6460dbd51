package coordinator

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

func TestOnlyListedMemberReplacesItsLog(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := config.New("")
	founder := cluster.AppendCoordinator(config.LoopbackHost)
	founder.ClientPort, founder.PeerPort = findFreePort(t), findFreePort(t)
	settings, err := buildSettings(cluster, *founder, t.TempDir())
	require.NoError(t, err)
	settings.LogLevel = "fatal"
	server, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	defer server.Close()
	<-server.Server.ReadyNotify()
	client, err := Connect(cluster)
	require.NoError(t, err)
	defer client.Close()
	requireReplacement := func(member config.Coordinator, expected bool) {
		t.Helper()
		isForeign, err := isUnknownToEnsemble(ctx, cluster, member)
		for err != nil && wait.Sleep(ctx, rejoinRetryInterval) {
			isForeign, err = isUnknownToEnsemble(ctx, cluster, member)
		}
		if err != nil || isForeign != expected {
			t.Fatalf("%s: isForeign is %t with error %v, expected %t", member.Name, isForeign, err, expected)
		}
	}
	otherPeer := httptest.NewServer(http.NotFoundHandler())
	defer otherPeer.Close()
	other := *founder
	other.Name, other.PeerPort = "other", otherPeer.Listener.Addr().(*net.TCPAddr).Port
	requireReplacement(*founder, false)
	requireReplacement(other, false)
	// A crash after MemberAdd leaves an entry without a name. A learner does not change the quorum.
	_, err = client.MemberAddAsLearner(ctx, []string{formatPeerURL(cluster, other)})
	require.NoError(t, err)
	requireReplacement(other, true)
}
