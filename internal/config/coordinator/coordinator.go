// Package coordinator runs one embedded etcd member, connects to the ensemble, and saves and restores
// its snapshots.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
)

const (
	// With these intervals, writes resume about 0.5 s after the etcd leader dies. etcd's defaults take
	// twice as long.
	heartbeatMilliseconds = 50
	electionMilliseconds  = 500
	// compactionRetention can be short because no reader of the registry needs old revisions.
	compactionRetention = "1m"
	quotaBytes          = 8 << 30
	// catchUpEntryCount is the length of the Raft log that stays in memory. A member that is further behind receives the
	// whole database. It covers 5 s at 8,000 transactions a second, where etcd's default covers 0.6 s.
	catchUpEntryCount = 40_000
	// stopTimeout bounds the leadership transfer, which cannot succeed when the whole ensemble stops.
	stopTimeout = time.Second
	// maxJoinAttemptCount allows for other replacements: etcd refuses to join if the membership has just changed.
	maxJoinAttemptCount = 5
)

// Run serves as the named member until ctx ends. A member with an empty dataDirectory replaces its
// former self in an existing ensemble, or founds a new one with a majority of empty members. It waits until it knows which.
// A member of an earlier ensemble sets its log aside, and joins the present one.
func Run(ctx context.Context, cluster *config.Config, name, dataDirectory string, logger *slog.Logger) error {
	member, err := cluster.FindCoordinator(name)
	if err != nil {
		return err
	}
	p, err := newProcess(cluster, member, dataDirectory, logger)
	if err != nil {
		return fmt.Errorf("start coordinator %s in %s: %w", name, dataDirectory, err)
	}
	defer p.peerServer.server.Close()
	for err == nil && ctx.Err() == nil {
		err = p.runMember(ctx)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// process is a running coordinator, across the ensembles that it belongs to.
type process struct {
	dataDirectory string
	logger        *slog.Logger
	peers         *peerClient
	peerServer    *peerServer
}

// newProcess opens the peer port.
func newProcess(cluster *config.Config, member config.Coordinator, dataDirectory string, logger *slog.Logger) (*process, error) {
	settings, err := buildSettings(cluster, member, dataDirectory)
	if err != nil {
		return nil, err
	}
	p := &process{dataDirectory: dataDirectory, logger: logger}
	if p.peers, err = newPeerClient(cluster, member); err != nil {
		return nil, err
	}
	p.peerServer, err = startPeerServer(settings, logger)
	return p, err
}

// runMember returns nil when ctx has ended, or the member has left its ensemble.
func (p *process) runMember(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	gate, cluster, member := newRequestGate(), p.peers.cluster, p.peers.member
	server, err := p.startServer(ctx, gate)
	if err != nil {
		return fmt.Errorf("start coordinator %s in %s: %w", member.Name, p.dataDirectory, err)
	}
	reason, err := p.serveUntilDeparture(ctx, server)
	stopServer(server, gate)
	if reason == noDeparture {
		return err
	}
	p.peerServer.serveUnavailable()
	server.Close()
	if reason == foundFromOwnKeys {
		return foundFromDatabase(cluster, member, p.dataDirectory, p.logger)
	}
	return setLogAside(p.dataDirectory, p.logger)
}

func (p *process) serveUntilDeparture(ctx context.Context, server *embed.Etcd) (departure, error) {
	name, logger := p.peers.member.Name, p.logger
	departures := make(chan departure, 1)
	go func() { departures <- waitForDeparture(ctx, p.peers, server.Server) }()
	maintenanceTimer := time.NewTimer(getMaintenanceDelay())
	defer maintenanceTimer.Stop()
	ready := server.Server.ReadyNotify()
	for {
		select {
		case <-ready:
			ready = nil
			logger.Info("coordinator is ready", "endpoint", formatClientURL(p.peers.cluster, p.peers.member))
		case <-server.Server.LeaderChangedNotify():
			logger.Info("etcd has a new leader", "is_own", server.Server.Leader() == server.Server.MemberID())
		case <-maintenanceTimer.C:
			reclaimSpace(ctx, server.Server, logger)
			maintenanceTimer.Reset(getMaintenanceDelay())
		case err := <-server.Err():
			return noDeparture, fmt.Errorf("coordinator %s: %w", name, err)
		case <-server.Server.StopNotify():
			return noDeparture, fmt.Errorf("coordinator %s: etcd has stopped; its log has the reason", name)
		case reason := <-departures:
			return reason, nil
		}
	}
}

func (p *process) startServer(ctx context.Context, gate *requestGate) (*embed.Etcd, error) {
	var detector stallDetector
	clock := etcdclock.StartMonitor(ctx, time.Now)
	for attempt := 1; ; attempt++ {
		settings, err := buildSettings(p.peers.cluster, p.peers.member, p.dataDirectory)
		if err != nil {
			return nil, err
		}
		settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions, gate.getServerOptions()...)
		settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions, getTransportOptions()...)
		settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions, grpc.ChainUnaryInterceptor(detector.interceptUnary, clock.InterceptUnary))
		joinedID, err := p.prepareMember(ctx, settings)
		if err != nil {
			return nil, err
		}
		token, err := readToken(p.dataDirectory)
		if err != nil {
			return nil, err
		}
		server, err := startEtcd(ctx, settings, joinedID, p.logger)
		if err == nil {
			p.peerServer.setHandler(token, etcdhttp.NewPeerHandler(server.GetLogger(), server.Server).ServeHTTP)
			go detector.runProbes(ctx, server.Server)
			return server, nil
		} else if settings.IsNewCluster() || attempt == maxJoinAttemptCount {
			return nil, err
		}
		p.logger.Warn("joining the ensemble has failed", "attempt", attempt, "error", err)
	}
}

// prepareMember returns 0, or the ID under which a member without a log joins an ensemble.
func (p *process) prepareMember(ctx context.Context, settings *embed.Config) (joinedID uint64, err error) {
	directory := p.dataDirectory
	if err := bindAddress(directory, config.JoinAddress(p.peers.member.Host, p.peers.member.PeerPort)); err != nil {
		return 0, err
	}
	if err := errors.Join(recoverDirectory(directory, p.logger), syncDirectories(directory)); err != nil {
		return 0, err
	}
	if hasLog(directory) {
		if isForeign, err := hasForeignLog(ctx, p.peers, directory, p.logger); err != nil || !isForeign {
			return 0, err
		}
		if err := errors.Join(setLogAside(directory, p.logger), syncDirectories(directory)); err != nil {
			return 0, err
		}
	}
	p.peerServer.serveEmptyState("")
	if joinedID, err = rejoinEnsemble(ctx, p.peers, settings, p.logger); err != nil {
		return 0, err
	}
	token := ""
	if joinedID == 0 {
		token = settings.InitialClusterToken
		p.peerServer.serveEmptyState(token)
	} else {
		p.peerServer.serveUnavailable()
	}
	return joinedID, errors.Join(durable.WriteLocalFile(getTokenPath(directory), []byte(token), 0o600), renameOrphanedDatabase(directory))
}

// startWithMemberID is embed.StartEtcd, which takes the ID of a joining member from the first peer that answers. A lagging peer
// lists a removed ID. Unless expectedID is 0, a start under another ID is undone, so that it can be retried.
func startWithMemberID(settings *embed.Config, expectedID uint64) (*embed.Etcd, error) {
	server, err := embed.StartEtcd(settings)
	if err != nil || expectedID == 0 || uint64(server.Server.MemberID()) == expectedID {
		return server, err
	}
	server.Server.HardStop() // Close alone waits until the member is ready.
	server.Close()
	return nil, errors.Join(fmt.Errorf("a peer lists the member ID %s, expected %x", server.Server.MemberID(), expectedID), os.RemoveAll(datadir.ToWALDir(settings.Dir)))
}

// stopServer skips etcd's own shutdown of the listeners, which waits 6 s for the clients' open watches.
// The process exits after Run, so only a departure needs it.
func stopServer(server *embed.Etcd, gate *requestGate) {
	transferred := make(chan struct{})
	go func() {
		defer close(transferred)
		_ = server.Server.TryTransferLeadershipOnShutdown()
	}()
	select {
	case <-transferred:
	case <-time.After(stopTimeout):
	}
	gate.closeAndWait()
	server.Server.HardStop()
}

func buildSettings(cluster *config.Config, member config.Coordinator, dataDirectory string) (*embed.Config, error) {
	settings := embed.NewConfig()
	settings.Name = member.Name
	settings.Dir = dataDirectory
	settings.InitialCluster = formatInitialCluster(cluster)
	settings.InitialClusterToken = cluster.ClusterName
	settings.AdvertiseClientUrls = []url.URL{*buildURL(cluster, config.JoinAddress(member.Host, member.ClientPort))}
	settings.AdvertisePeerUrls = []url.URL{*buildURL(cluster, config.JoinAddress(member.Host, member.PeerPort))}
	for urls, port := range map[*[]url.URL]int{&settings.ListenClientUrls: member.ClientPort, &settings.ListenPeerUrls: member.PeerPort} {
		// etcd binds only to IP addresses.
		address, err := net.ResolveTCPAddr("tcp", cluster.GetListenAddress(member.Host, port))
		if err != nil {
			return nil, err
		}
		*urls = []url.URL{*buildURL(cluster, address.String())}
	}
	settings.TickMs, settings.ElectionMs = heartbeatMilliseconds, electionMilliseconds
	settings.AutoCompactionMode, settings.AutoCompactionRetention = embed.CompactorModePeriodic, compactionRetention
	settings.QuotaBackendBytes, settings.SnapshotCatchUpEntries = quotaBytes, catchUpEntryCount
	settings.EnableGRPCGateway = true
	settings.LogLevel = "error"
	if strings.EqualFold(cluster.LogLevel, "debug") {
		settings.LogLevel = "info"
	}
	settings.CORS = map[string]struct{}{"null.invalid": {}} // An empty set allows every origin.
	settings.HostWhitelist = map[string]struct{}{member.Host: {}, "localhost": {}, config.LoopbackHost: {}}
	settings.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := refuseBrowser(ctx); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := refuseBrowser(stream.Context()); err != nil {
				return err
			}
			return handler(server, stream)
		}),
	}
	if files := cluster.TLS; files != nil {
		settings.ClientTLSInfo = transport.TLSInfo{
			CertFile:            cluster.ResolvePath(files.CertificateFile),
			KeyFile:             cluster.ResolvePath(files.KeyFile),
			TrustedCAFile:       cluster.ResolvePath(files.CAFile),
			ClientCertAuth:      true,
			ServerName:          auth.MemberName,
			SkipClientSANVerify: true,
		}
		settings.PeerTLSInfo = settings.ClientTLSInfo
	}
	return settings, nil
}

// refuseBrowser keeps web pages from using the JSON gateway. Browsers add Origin to every POST and
// WebSocket request, and the gateway passes it on as metadata.
func refuseBrowser(ctx context.Context) error {
	if len(metadata.ValueFromIncomingContext(ctx, "grpcgateway-origin")) > 0 {
		return status.Error(codes.PermissionDenied, "requests with an Origin header are refused")
	}
	return nil
}

func buildURL(cluster *config.Config, address string) *url.URL {
	if cluster.TLS != nil {
		return &url.URL{Scheme: "https", Host: address}
	}
	return &url.URL{Scheme: "http", Host: address}
}

func formatPeerURL(cluster *config.Config, member config.Coordinator) string {
	return buildURL(cluster, config.JoinAddress(member.Host, member.PeerPort)).String()
}

func formatInitialCluster(cluster *config.Config) string {
	entries := make([]string, len(cluster.Coordinators))
	for index, member := range cluster.Coordinators {
		entries[index] = member.Name + "=" + formatPeerURL(cluster, member)
	}
	return strings.Join(entries, ",")
}
