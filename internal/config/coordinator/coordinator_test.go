package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/config"
)

func findFreePort(t *testing.T) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestReclaimSpaceClearsAlarm(t *testing.T) {
	cluster := config.New("")
	member := cluster.AppendCoordinator(config.LoopbackHost)
	member.ClientPort, member.PeerPort = findFreePort(t), findFreePort(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// The client comes first: connecting must not wait for etcd.
	client, connectErr := Connect(cluster)
	settings, settingsErr := buildSettings(cluster, *member, t.TempDir())
	if err := errors.Join(connectErr, settingsErr); err != nil {
		t.Fatal(err)
	}
	settings.LogLevel = "fatal"
	server, err := embed.StartEtcd(settings)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	defer client.Close()
	<-server.Server.ReadyNotify()
	alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(server.Server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE}
	if _, err := server.Server.Alarm(ctx, alarm); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Put(ctx, "key", "value"); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("put during the alarm: error %v, expected ErrNoSpace", err)
	}
	reclaimSpace(ctx, server.Server, slog.New(slog.DiscardHandler))
	if _, err := client.Put(ctx, "key", "value"); err != nil {
		t.Fatalf("put after reclaimSpace: %v", err)
	}
}
