// Package etcdstore executes registry transactions on etcd.
//
// Writes rely only on etcd's atomic comparison of values, because a rollback rewinds revisions and leases and
// silences watches. A full read also returns a registry.Stamp, by which a rollback is recognized.
package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/traffic"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// A request to a member that has lost its leader hangs for seconds, so the first attempt times out
	// after a few times the recent latency, and later ones take longer.
	minTimeout    = 250 * time.Millisecond
	maxTimeout    = 5 * time.Second
	latencyFactor = 5
	// latencyLifetime keeps a slow period from delaying the checks of an idle node, which has no later measurement.
	latencyLifetime = 2 * time.Second
	// maxAttempt is an attempt number that gets maxTimeout.
	maxAttempt = 100
	// probeTimeout, plus the recent latency, bounds a read that a member answers from its own state.
	probeTimeout = 50 * time.Millisecond
	// lateProbeTimeout is how much longer a search waits for the answers if no member has given one in time.
	lateProbeTimeout = 200 * time.Millisecond
	// probeAfterIdle makes a follower probe before it campaigns. Its member can have died long ago, and the
	// timeout of the campaign's full read would stall the shard's inserts.
	probeAfterIdle = 5 * time.Second
	// timeoutBytesPerSecond extends the timeout of a large transaction.
	timeoutBytesPerSecond = 1 << 20
	// readBytes is the size that the timeout of a read assumes.
	readBytes = 1 << 20

	// restoreBytesPerSecond is the cluster-wide rate at which restores write. Each shard has an equal share.
	// Five members sustain about 30 MB/s, and a higher rate delays the appends of other tables (journal/999-nodes.md).
	restoreBytesPerSecond = 20 << 20
	// unpacedBytes is the size up to which a restore's transaction, such as a claim, does not wait.
	unpacedBytes = 16 << 10
)

// GetClusterPrefix returns the prefix of all keys of a cluster.
func GetClusterPrefix(cluster string) string { return "/lodestone/" + cluster + "/" }

// GetTablePrefix returns the prefix of all keys of a table.
func GetTablePrefix(cluster, tableUUID string) string {
	return GetClusterPrefix(cluster) + "tables/" + tableUUID + "/"
}

// GetGroupPrefix returns the prefix of all keys of a group.
func GetGroupPrefix(cluster string, group manifest.GroupID) string {
	return fmt.Sprintf("%sshards/%d/", GetTablePrefix(cluster, group.Table), group.Shard)
}

// Store is one node's access to the registry. It is safe for concurrent use.
type Store struct {
	client      *clientv3.Client
	cluster     string
	shardCount  int
	connections []*grpc.ClientConn
	members     []clientv3.KV
	addresses   []string // Of the members, as meter knows them.
	meter       *traffic.Meter
	pace        *rate.Limiter
	speculation *rate.Limiter // See newSpeculationBudget.

	searches singleflight.Group // Of skipUnresponsiveMembers.

	transactions, writtenBytes *prometheus.CounterVec
	reads                      prometheus.Counter

	// isUnreachable holds from a check that has found an outage until the next request that succeeds.
	isUnreachable    atomic.Bool
	delayedReadCount atomic.Uint64
	extraProbeCount  atomic.Int64 // The probes that SuspectMembers has added to the budget, if it is positive.
	missedDDLCheck   atomic.Pointer[func(context.Context) bool]
	clockProofs      sync.Map // By Raft term: whether every Status response has passed etcdclock.HasProof.

	mutex sync.Mutex
	// member is the one in use. The store moves on when it fails, so that a frozen member delays one
	// request and not every n-th.
	member       int
	latency      time.Duration // A moving average.
	measuredAt   time.Time     // Of the last call in that average.
	succeededAt  time.Time     // Of the last call to member, or zero. A member without a recent one is probed first.
	suspectedAt  time.Time     // See SuspectMembers.
	delayedAt    time.Time     // When an attempt last took minTimeout or more.
	memberStates []memberState
	leaderSearch leaderSearch
	// revision is that of the last transaction or full read. A member that reports a lower one is behind.
	revision int64
	// lastBatch is the newest batch of appends, which can be open, in flight or done.
	lastBatch *batch
	// lastLineageCheck is the newest check, which can be waiting, in flight or done.
	lastLineageCheck *lineageCheck

	// revokedLineages has the keys of type uint64 that no check may return again.
	revokedLineages sync.Map
	// lastLineage was read at lastRevision. Only the running lineage check uses them.
	lastLineage  uint64
	lastRevision int64
}

// New returns a store for a cluster with shardCount shards. It does not wait for a connection.
func New(client *clientv3.Client, cluster string, shardCount int, metrics prometheus.Registerer) (*Store, error) {
	factory := promauto.With(metrics)
	s := &Store{
		client: client, cluster: cluster, shardCount: shardCount, meter: traffic.FromContext(client.Ctx()),
		pace: rate.NewLimiter(rate.Limit(restoreBytesPerSecond/shardCount), unpacedBytes), speculation: newSpeculationBudget(shardCount),
		transactions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lodestone_registry_transactions_total", Help: "Attempts to write to the registry.",
		}, []string{"operation"}),
		writtenBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lodestone_registry_written_bytes_total", Help: "Bytes of keys and values sent to the registry.",
		}, []string{"operation"}),
		reads: factory.NewCounter(prometheus.CounterOpts{Name: "lodestone_registry_reads_total", Help: "Attempts to read or check the registry."}),
	}
	for _, endpoint := range client.Endpoints() {
		connection, err := client.Dial(endpoint)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("connect to etcd at %s: %w", endpoint, err), s.Close())
		}
		s.connections, s.addresses = append(s.connections, connection), append(s.addresses, path.Base(endpoint))
		s.members = append(s.members, clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(singleAttemptConnection{connection}), client))
	}
	s.member, s.memberStates = rand.IntN(len(s.members)), make([]memberState, len(s.members))
	return s, nil
}

// Close closes the store's connections, but not its client.
func (s *Store) Close() error {
	var err error
	for _, connection := range s.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// Execute makes one attempt at transaction. attempt counts from 0. After an error the transaction may still be applied.
func (s *Store) Execute(ctx context.Context, group manifest.GroupID, transaction *registry.Transaction, attempt int) (registry.Result, error) {
	sizeBytes := transaction.SizeBytes()
	if transaction.Purpose == registry.PurposeRead {
		s.reads.Inc()
	} else {
		s.transactions.WithLabelValues(string(transaction.Purpose)).Inc()
		s.writtenBytes.WithLabelValues(string(transaction.Purpose)).Add(float64(sizeBytes))
	}
	if transaction.Purpose == registry.PurposeRestore && sizeBytes > unpacedBytes {
		if !wait.Sleep(ctx, s.ReserveRestoreBytes(sizeBytes)) {
			return registry.Result{}, ctx.Err()
		}
	}
	single := request{prefix: GetGroupPrefix(s.cluster, group), transaction: transaction}
	if transaction.RevokedLineage != 0 {
		s.revokedLineages.Store(transaction.RevokedLineage, nil)
	}
	if transaction.ReadAll {
		result, err := s.readGroup(ctx, group, attempt)
		if err == nil {
			result.HeadStamp.Lineage, err = s.ReadLineage(ctx)
			result.MayBeReverted = s.mayBeReverted(result.HeadStamp.RaftTerm)
		}
		return result, err
	}
	if isBatchable(transaction) {
		return s.executeInBatch(ctx, single, attempt)
	}
	results, err := s.send(ctx, []request{single}, attempt)
	if err != nil {
		return registry.Result{}, err
	}
	return results[0], nil
}

func (s *Store) readGroup(ctx context.Context, group manifest.GroupID, attempt int) (registry.Result, error) {
	return callMember(ctx, s, s.getReadDelay(), attempt, func(ctx context.Context, member int) (registry.Result, error) {
		result, err := readAll(ctx, s.members[member], GetGroupPrefix(s.cluster, group))
		s.recordResponse(member, result.HeadStamp.RaftTerm, result.Revision)
		return result, err
	})
}

// send makes one call to etcd, and returns a result for each of requests.
func (s *Store) send(ctx context.Context, requests []request, attempt int) ([]registry.Result, error) {
	var delay time.Duration
	for _, request := range requests {
		if delay += getTransferTime(request.transaction.SizeBytes()); request.transaction.Purpose == registry.PurposeRestore {
			delay += s.getQueueDelay()
		}
	}
	return callMember(ctx, s, delay, attempt, func(ctx context.Context, member int) ([]registry.Result, error) {
		results, err := runRequests(ctx, s.members[member], requests)
		if err == nil {
			s.recordResponse(member, results[0].RaftTerm, results[0].Revision)
			if requests[0].transaction.Purpose == registry.PurposeAppend && results[0].Succeeded {
				s.recordWrite(member, results[0].RaftTerm)
			}
		}
		return results, err
	})
}

// ReserveRestoreBytes returns the delay after which the node's share of the rate allows a restore's write. That is
// a random point of its interval, so that the shards of a cluster-wide restore do not write at once.
func (s *Store) ReserveRestoreBytes(sizeBytes int) time.Duration {
	now := time.Now()
	start := s.pace.ReserveN(now, unpacedBytes).DelayFrom(now)
	end := start
	for reserved := unpacedBytes; reserved < sizeBytes; reserved += unpacedBytes {
		end = s.pace.ReserveN(now, unpacedBytes).DelayFrom(now)
	}
	return start + rand.N(end-start+1)
}

// GetMaxEagerCheckpointBytes returns the value of that limit for shardCount shards: what their shares allow in a tenth of a second.
func GetMaxEagerCheckpointBytes(shardCount int) int {
	return max(restoreBytesPerSecond/shardCount/10, unpacedBytes)
}

// IsSlow reports whether a recent request was slow. The cause can be etcd, the network or this node.
func (s *Store) IsSlow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.delayedAt) < maxTimeout
}

// GetRecentLatency returns the average duration of a call, or 0 if none has succeeded in the last latencyLifetime.
func (s *Store) GetRecentLatency() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.measuredAt) > latencyLifetime {
		return 0
	}
	return s.latency
}

// ReadImage reads a group's registry, from any member that answers.
func (s *Store) ReadImage(ctx context.Context, group manifest.GroupID) (*registry.Image, error) {
	var err error
	for attempt := range s.members {
		var result registry.Result
		if result, err = s.Execute(ctx, group, &registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true}, attempt); err == nil {
			return registry.ReadImage(result), nil
		}
	}
	return nil, err
}

// DeleteGroup removes the keys of a group whose table has been dropped.
func (s *Store) DeleteGroup(ctx context.Context, group manifest.GroupID) error {
	_, err := s.client.Delete(ctx, GetGroupPrefix(s.cluster, group), clientv3.WithPrefix())
	return err
}
