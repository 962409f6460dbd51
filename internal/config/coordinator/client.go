package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/traffic"
)

// Connect returns a client of the cluster's etcd. It does not wait for a connection, so it succeeds
// while etcd is down. Each request needs its own deadline.
func Connect(cluster *config.Config) (*clientv3.Client, error) {
	settings, err := buildClientSettings(cluster)
	if err != nil {
		return nil, err
	}
	return clientv3.New(settings)
}

func buildClientSettings(cluster *config.Config) (clientv3.Config, error) {
	tlsConfig, err := cluster.LoadMemberTLS()
	if err != nil {
		return clientv3.Config{}, err
	}
	endpoints := cluster.EtcdEndpoints
	if len(endpoints) > 0 && tlsConfig != nil {
		tlsConfig.ServerName = "" // An existing etcd cluster has certificates for its own host names.
	} else if tlsConfig != nil {
		tlsConfig.NextProtos = []string{grpcOnlyProtocol} // gRPC adds h2, which a coordinator of v0.4 selects.
	}
	for _, member := range cluster.Coordinators {
		endpoints = append(endpoints, formatClientURL(cluster, member))
	}
	meter := &traffic.Meter{}
	return clientv3.Config{
		Context:   traffic.NewContext(context.Background(), meter),
		Endpoints: endpoints,
		TLS:       tlsConfig,
		Logger:    zap.NewNop(),
		// Pings remove a frozen member from the rotation.
		DialKeepAliveTime:    keepAliveInterval,
		DialKeepAliveTimeout: 2 * time.Second,
		// gRPC's default backoff reaches 120 s, which would delay the restore after an outage by as much.
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(meter.Dial), grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}), grpc.WithStaticStreamWindowSize(flowWindowBytes), grpc.WithStaticConnWindowSize(flowWindowBytes)},
	}, nil
}

// SaveSnapshot writes an etcd snapshot to path, from the first member that confirms a linearizable read.
func SaveSnapshot(ctx context.Context, cluster *config.Config, path string) error {
	settings, err := buildClientSettings(cluster)
	if err != nil {
		return err
	}
	for _, endpoint := range settings.Endpoints {
		settings.Endpoints = []string{endpoint}
		if err = checkEndpoints(ctx, settings); err == nil {
			_, err = snapshot.NewV3(zap.NewNop()).Save(ctx, settings, path)
			break
		}
	}
	if err != nil {
		return fmt.Errorf("save snapshot %s from %s: %w", path, settings.Endpoints[0], err)
	}
	return durable.SyncParent(vfs.Default, path)
}

// CheckMember is checkHealth through one member.
func CheckMember(ctx context.Context, cluster *config.Config, member config.Coordinator) error {
	settings, err := buildClientSettings(cluster)
	if err != nil {
		return err
	}
	settings.Endpoints = []string{formatClientURL(cluster, member)}
	return checkEndpoints(ctx, settings)
}

func checkEndpoints(ctx context.Context, settings clientv3.Config) error {
	client, err := clientv3.New(settings)
	if err != nil {
		return err
	}
	defer client.Close()
	return checkHealth(ctx, client)
}

func formatClientURL(cluster *config.Config, member config.Coordinator) string {
	return buildURL(cluster, config.JoinAddress(member.Host, member.ClientPort)).String()
}

// healthTimeout covers one leader election.
const healthTimeout = 2 * time.Second

// checkHealth returns nil if the ensemble answers a linearizable read, which needs a majority.
func checkHealth(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	_, err := client.Get(ctx, "health")
	return err
}

// RestoreRevisionBump makes the nodes recognize a restore, unless etcd first logs as many entries without a write.
const RestoreRevisionBump = 1_000_000_000

// RestoreSnapshot creates the data directory of the named member from the snapshot at path, as
// `etcdutl snapshot restore` does. The directory must be absent or empty. revisionBump is added to the revision.
// The token is a digest of the file, so only the members that restore the same snapshot form an ensemble.
func RestoreSnapshot(cluster *config.Config, name, path, dataDirectory string, revisionBump uint64) error {
	member, err := cluster.FindCoordinator(name)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	settings := buildRestoreSettings(cluster, member, path, dataDirectory, revisionBump)
	settings.InitialClusterToken = hex.EncodeToString(digest.Sum(nil))
	if err := restoreDirectory(settings); err != nil {
		return err
	}
	return durable.WriteLocalFile(getTokenPath(dataDirectory), []byte(settings.InitialClusterToken), 0o600)
}

func buildRestoreSettings(cluster *config.Config, member config.Coordinator, path, dataDirectory string, revisionBump uint64) snapshot.RestoreConfig {
	return snapshot.RestoreConfig{
		SnapshotPath:   path,
		Name:           member.Name,
		OutputDataDir:  dataDirectory,
		PeerURLs:       []string{formatPeerURL(cluster, member)},
		InitialCluster: formatInitialCluster(cluster),
		RevisionBump:   revisionBump,
		MarkCompacted:  revisionBump > 0,
	}
}

func restoreDirectory(settings snapshot.RestoreConfig) error {
	if err := snapshot.NewV3(zap.NewNop()).Restore(settings); err != nil {
		return fmt.Errorf("restore snapshot %s into %s: %w", settings.SnapshotPath, settings.OutputDataDir, err)
	}
	return syncDirectories(settings.OutputDataDir)
}
