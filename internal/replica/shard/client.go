// Package shard lets any node use any group: it finds the leader, follows a failover, and runs the
// client's side of an insert.
package shard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	// writeRetryWindow and readRetryWindow are how long a request waits for a failover to end.
	writeRetryWindow = 5 * time.Second
	readRetryWindow  = 700 * time.Millisecond
	// The pause before a retry is minRetryInterval, or the age of the request over retryAgeDivisor. An outage so gets
	// 37 attempts from each request instead of 250, and delays it by at most an eighth.
	minRetryInterval = 20 * time.Millisecond
	retryAgeDivisor  = 8
	// retryIntervalPerShard raises that minimum above 40 shards, where few waiting requests share a node and so a discovery.
	retryIntervalPerShard = 500 * time.Microsecond
	discoveryTimeout      = time.Second
	// A delegate has discoveryTimeout for a discovery, because a handshake on a saturated machine takes about half of that. For
	// AskReplicas, whose callers wait for 500 ms, it has probeHedgeDelay.
	probeHedgeDelay = 250 * time.Millisecond
	// localDiscoveryTimeout is how long the node's own replica can take before all three are asked.
	localDiscoveryTimeout = 10 * time.Millisecond
	// discoveryGrace is how long discovery waits for the third replica once two know no leader.
	discoveryGrace = 50 * time.Millisecond
	// After suspectAfter without a reply, which is the earliest end of a failover, the followers are asked
	// every suspectInterval whether they still follow the same leader.
	suspectAfter    = 400 * time.Millisecond
	suspectInterval = 50 * time.Millisecond
	requestTimeout  = 25 * time.Second
)

// Client is safe for concurrent use.
type Client struct {
	topology *topology.Topology
	peers    *peer.Client

	local     atomic.Pointer[localReplica]
	findTable atomic.Pointer[func(tableUUID string) *schema.Table]

	leaders           sync.Map // manifest.GroupID to node name.
	relays            sync.Map // The name of a replica that does not answer directly, to that of another that reaches it.
	routeChecks       sync.Map // The names of the replicas whose relay is being checked.
	leaderlessAnswers sync.Map // The delegateRequest of a recent round that found no leader, to its []replicaAnswer.
	discoveries       singleflight.Group
	replicaQueries    singleflight.Group
	delegations       singleflight.Group
	backlogPolls      singleflight.Group
	pendingTransfers  sync.Map // Node name to *pendingTransfers.
}

// NewClient returns a client for the groups of nodes.
func NewClient(nodes *topology.Topology, peers *peer.Client) *Client {
	return &Client{topology: nodes, peers: peers}
}

// localReplica has the handlers of SubmitMethod and DigestSeedMethod in the client's own process.
type localReplica struct {
	node           topology.Node
	submit         func(context.Context, *SubmitRequest) (*replication.Reply, error)
	findDigestSeed digestSeedHandler
}

// SetLocalReplica lets the requests of each insert reach the client's own node without an RPC. submit handles
// SubmitMethod for node. It must return when its context ends, and must not modify a request.
func (c *Client) SetLocalReplica(node topology.Node, submit func(context.Context, *SubmitRequest) (*replication.Reply, error), findDigestSeed digestSeedHandler) {
	c.local.Store(&localReplica{node: node, submit: submit, findDigestSeed: findDigestSeed})
}

// callReplica calls SubmitMethod. Only the requests of an insert skip the copy that an RPC makes, because
// nothing modifies them or their replies.
func (c *Client) callReplica(ctx context.Context, nodeName string, request *SubmitRequest) (*replication.Reply, error) {
	if local := c.local.Load(); local != nil && local.node.Name == nodeName && (request.Request.Reserve != nil || request.Request.Commit != nil) {
		return local.submit(ctx, request)
	}
	return SubmitMethod.Call(ctx, c.peers, nodeName, request)
}

// submit makes one attempt at request. Every failure is expressed as a reply.
func (c *Client) submit(ctx context.Context, group manifest.GroupID, request replication.Request) replication.Reply {
	leader, refusal := c.findLeader(group, false)
	if leader == "" {
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	relay, _ := c.relays.Load(leader)
	defer time.AfterFunc(suspectAfter, func() { c.watchLeader(ctx, cancel, group, leader, relay) }).Stop()
	reply, err := c.callLeader(ctx, leader, &SubmitRequest{Table: group.Table, Request: request})
	if err != nil {
		c.startRouteCheck(leader)
		reply = &replication.Reply{Outcome: replication.Unknown, Code: errcode.UnknownStatusOfInsert, Message: err.Error(), IsTransient: true}
		if errors.Is(err, peer.ErrNotSent) || request.Reserve != nil || request.Read != nil {
			reply.Outcome, reply.Code = replication.Refused, errcode.TableIsReadOnly
		}
	}
	if reply.Outcome != replication.Done && reply.Epoch == 0 {
		c.leaders.CompareAndDelete(group, leader)
		reply.IsTransient = true // One replica's view does not settle it. The next discovery does.
	}
	return *reply
}

// call repeats an idempotent request while it fails briefly, for at most window.
func (c *Client) call(ctx context.Context, group manifest.GroupID, request replication.Request, window time.Duration) (replication.Reply, error) {
	for startTime := time.Now(); ; {
		reply := c.submit(ctx, group, request)
		if reply.Outcome == replication.Done {
			return reply, nil
		}
		if !c.waitToRetry(ctx, reply, startTime, window) {
			return reply, c.getError(group, reply)
		}
	}
}

// waitToRetry reports whether a request that failed with reply should be tried again, after a pause.
func (c *Client) waitToRetry(ctx context.Context, reply replication.Reply, startTime time.Time, window time.Duration) bool {
	age := time.Since(startTime)
	if reply.Outcome == replication.Outdated {
		return ctx.Err() == nil && age < window
	}
	minInterval := max(minRetryInterval, time.Duration(c.topology.GetShardCount())*retryIntervalPerShard)
	return reply.IsTransient && age < window && wait.Sleep(ctx, max(minInterval, min(age/retryAgeDivisor, window-age)))
}

func (c *Client) getError(group manifest.GroupID, reply replication.Reply) error {
	if reply.Outcome == replication.Unknown {
		return errcode.New(reply.Code, "the outcome in %s is unknown, and a retry settles it: %s", c.DescribeGroup(group), reply.Message)
	}
	return errcode.New(reply.Code, "%s refused the request: %s", c.DescribeGroup(group), reply.Message)
}
