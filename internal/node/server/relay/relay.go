// Package relay passes the undecoded input of an insert to the node that builds its shard's next batch, where the inserts of all nodes combine.
//
// The origin has authenticated and authorized the client. It asks the shard's dispatcher, which is its first replica that answers, for
// a builder. That is one node for all inserts of a short interval: a replica, or a node of another shard while the replicas are slow.
// The origin sends it the statement, the session and the input. A loaded builder first waits for admission, and only then asks for the
// input, so it holds a backfill back before anything is decoded or buffered there. It runs the insert as if it had received it.
//
// The builder answers only with success or a retryable error. Otherwise it declines, and the origin runs the insert itself,
// as it does if the builder is silent. Both attempts have the same identity and table version, so at most one adds rows.
package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// relayTimeout exceeds the timeouts of the replica's insert. It ends a stream that has broken while other calls succeed.
const relayTimeout = 30 * time.Second

// insertMethod answers with a reply, takes the input unless that declines, and answers with another reply. With
// request.IsImmediate it takes the input in any case, and omits the first reply.
var insertMethod = peer.NewStreamMethod[request]("relay.insert")

var (
	relayedInserts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "lodestone_relayed_inserts_total", Help: "Inserts whose input this node passed to a replica of their shard, by what the replica did.",
	}, []string{"outcome"})
	answeredInserts, declinedInserts = relayedInserts.WithLabelValues("answered"), relayedInserts.WithLabelValues("declined")
	unreachableInserts, lostInserts  = relayedInserts.WithLabelValues("unreachable"), relayedInserts.WithLabelValues("lost")
)

// Input describes the bytes of an insert.
type Input struct {
	// Format is empty for the Data packets of the native protocol, which have NativeRevision.
	Format         string
	NativeRevision int
	// ContentEncoding and HasFrames are the layers of compression, from the outside.
	ContentEncoding string
	HasFrames       bool
	// DataPrefix replaces the first SkippedBytes of the decompressed input, which include the statement.
	DataPrefix        string
	SkippedBytes      int
	NeedsStrictHeader bool // See dataformat.Load.
}

type request struct {
	Origin      ingest.Origin
	User        auth.User
	Database    string
	Settings    settings.Settings
	Parameters  map[string]string
	QueryText   string
	Input       Input
	SizeBytes   int64
	IsImmediate bool `cbor:",omitempty"`
}

type reply struct {
	IsDeclined bool // Nothing was saved.
	Result     ingest.Result
}

// Config configures a Relay.
type Config struct {
	Topology   *topology.Topology
	NodeName   string
	Shard      int // Of which the node is a replica.
	PeerClient *peer.Client
	PeerServer *peer.Server // New registers the handlers.
	Engine     *engine.Engine
	Ingest     *ingest.Service
}

// Relay sends and receives the relayed inserts of one node. It is safe for concurrent use.
type Relay struct {
	config   Config
	replicas replicaMonitor
	costs    costMeter
	// loadBytes is the input of the inserts that other nodes have relayed to this one, and that have not ended.
	loadBytes atomic.Int64
}

// New returns a relay. It starts no goroutine.
func New(config Config) *Relay {
	r := &Relay{config: config, replicas: replicaMonitor{peers: config.PeerClient}, costs: costMeter{getDemand: scheduler.Default.GetDemand}}
	insertMethod.Handle(config.PeerServer, r.handleInsert)
	replicaNames := []string{config.NodeName}
	for _, replica := range config.Topology.GetReplicas(config.Shard) {
		if replica.Name != config.NodeName {
			replicaNames = append(replicaNames, replica.Name)
		}
	}
	getOwnStatus := func() nodeStatus { return r.getStatus(config.Shard) }
	shardDispatcher := newDispatcher(replicaNames, getOwnStatus, func(nodeName string) (*nodeStatus, error) {
		return callWithTimeout(statusMethod, config.PeerClient, nodeName, &struct{}{})
	})
	loadMethod.Handle(config.PeerServer, func(context.Context, *struct{}) (*int64, error) { return new(r.loadBytes.Load()), nil })
	statusMethod.Handle(config.PeerServer, func(context.Context, *struct{}) (*nodeStatus, error) { return new(getOwnStatus()), nil })
	assignMethod.Handle(config.PeerServer, func(_ context.Context, request *assignmentRequest) (*assignment, error) {
		return new(shardDispatcher.assign(request)), nil
	})
	return r
}

// getStatus describes this node as a builder for a shard.
func (r *Relay) getStatus(shardNumber int) nodeStatus {
	suspectedCount := 0
	for _, replica := range r.config.Topology.GetReplicas(shardNumber) {
		if replica.Name != r.config.NodeName && r.config.PeerClient.IsSuspected(replica.Name) {
			suspectedCount++
		}
	}
	return nodeStatus{Cost: r.costs.estimateCost(), LoadBytes: r.loadBytes.Load(), IsCutOff: suspectedCount >= 2}
}

// Send offers the complete input data of insert to a replica, after ingest.Insert.ShouldRelay. session.QueryText must end where
// the data begins. If Send returns true, insert.Commit has the answer.
func (r *Relay) Send(ctx context.Context, insert *ingest.Insert, admission *ingest.Admission, session *engine.Session, input Input, data []byte) (isAnswered bool) {
	if len(data) < ingest.MinRelayedBytes || len(data) >= ingest.MaxRelayedBytes {
		return false
	}
	shardNumber, origin := insert.BeginRelay(admission)
	startTime := time.Now()
	assigned := r.replicas.selectReplica(r.config.Topology.GetReplicas(shardNumber), &assignmentRequest{
		TableUUID: origin.TableUUID, SizeBytes: int64(len(data)), OriginName: r.config.NodeName,
		OriginStatus: r.getStatus(shardNumber), Latency: r.replicas.getLatency(shardNumber),
	})
	nodeName := assigned.NodeName
	origin.Interval = assigned.Interval
	admission.RecordStage(insertstage.Select, startTime)
	if nodeName == "" {
		unreachableInserts.Inc()
		return false
	}
	defer admission.RecordStage(insertstage.Relay, time.Now())
	ctx, finishWatch := insert.WatchShard(ctx, shardNumber)
	answer, hasSentData, err := r.callReplica(ctx, nodeName, &request{
		Origin: origin, User: session.User, Database: session.Database, Settings: session.Settings, Parameters: session.Parameters,
		QueryText: session.QueryText, Input: input, SizeBytes: int64(len(data)), IsImmediate: assigned.IsImmediate && insert.CanRelayImmediately(),
	}, data)
	switch hasFailed := finishWatch(answer.Result.RowCount, err) || errors.Is(err, peer.ErrTransport) || errors.Is(err, peer.ErrNotSent); {
	case hasFailed && hasSentData:
		lostInserts.Inc()
		insert.RecordLostRelay(err)
	case hasFailed:
		unreachableInserts.Inc()
	case err == nil && answer.IsDeclined:
		declinedInserts.Inc()
	default:
		answeredInserts.Inc()
		r.replicas.lastRelays.Store(shardNumber, relayTimes{startTime, time.Now()})
		insert.FinishRelay(answer.Result, err)
		isAnswered = true
	}
	return isAnswered
}

func (r *Relay) callReplica(ctx context.Context, nodeName string, relayed *request, data []byte) (answer reply, hasSentData bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	defer time.AfterFunc(watchInterval, func() { r.replicas.cancelIfSilent(ctx, cancel, nodeName) }).Stop()
	stream, err := insertMethod.OpenBuffered(ctx, r.config.PeerClient, nodeName, relayed)
	if err != nil {
		return answer, false, err
	}
	defer stream.Close()
	if !relayed.IsImmediate {
		if err := stream.Receive(&answer); err != nil || answer.IsDeclined {
			return answer, false, err
		}
	}
	// The request names the table version that was read before this check, so the insert cannot follow a later DROP PARTITION.
	if err := clientconn.Check(ctx); err != nil {
		return answer, false, err
	}
	if _, err = stream.Write(data); err == nil {
		err = stream.Receive(&answer)
	}
	return answer, true, err
}
