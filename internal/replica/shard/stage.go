package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	quorumSize = topology.ReplicaCount/2 + 1

	// A transfer gets its timeout plus the time of its bytes at minBytesPerSecond and of its files at timePerFile.
	stageTimeout           = 15 * time.Second
	pendingTransferTimeout = 2 * time.Second
	minBytesPerSecond      = 5 << 20
	timePerFile            = 5 * time.Millisecond

	// A backfill that is saved waits up to backpressureDelay for the third replica, if that one
	// is making progress and is more than backpressureBytes behind. Otherwise a replica that is slightly
	// slower than the others would never be in sync under full load.
	backpressureBytes = 4 << 20
	backpressureDelay = 200 * time.Millisecond
	// maxPendingBytes bounds the memory that a frozen replica holds up. It fetches what it has missed.
	maxPendingBytes = 32 << 20

	// earlyCommitPause is how long a writer commits only after two copies once that of the leader was late. The third replica can be faster.
	earlyCommitPause = time.Second

	// unstageTimeout is how long a refusal waits for the deletion of its staged files.
	unstageTimeout = 2 * time.Second
)

// pendingTransfers tracks the transfers to one node that continue after their commit.
type pendingTransfers struct {
	pendingBytes atomic.Int64
	succeededAt  atomic.Int64 // Unix nanoseconds.
	quorumAt     atomic.Int64 // The same, of the last transfer that was one of the first two.
	lateCopyAt   atomic.Int64 // The same, of the last early commit that the node has refused because it lacked its copy.
}

func (p *pendingTransfers) allowsEarlyCommit() bool {
	return time.Since(time.Unix(0, p.lateCopyAt.Load())) > earlyCommitPause
}

func (c *Client) getPendingTransfers(nodeName string) *pendingTransfers {
	state, found := c.pendingTransfers.Load(nodeName)
	if !found {
		state, _ = c.pendingTransfers.LoadOrStore(nodeName, &pendingTransfers{})
	}
	return state.(*pendingTransfers)
}

func (p *pendingTransfers) hasRecentSuccess() bool {
	return time.Since(time.Unix(0, p.succeededAt.Load())) < backpressureDelay
}

func (p *pendingTransfers) isStalled() bool {
	return p.pendingBytes.Load() > maxPendingBytes && !p.hasRecentSuccess()
}

// stagedAttempt is the staging of one ticket. Only the goroutine of its insert calls its methods.
type stagedAttempt struct {
	*Client
	group     manifest.GroupID
	nodes     [topology.ReplicaCount]topology.Node
	request   *StageRequest
	transfers [topology.ReplicaCount]transfer
	// reportedBytes is the length of the last prefix that the transfers have been given.
	reportedBytes int

	sizeBytes    int64
	transferTime time.Duration
	cancel       context.CancelFunc // Ends the transfers.
	finished     chan int           // Receives the replica of each transfer that has ended.
	// holders and failed are the replicas that have been taken from finished.
	holders, failed manifest.ReplicaSet
}

type transfer struct {
	prefix *prefixTransfer // Can be nil.
	done   chan struct{}   // Closed when err is set.
	err    error
}

func (c *Client) newStagedAttempt(group manifest.GroupID, ticket manifest.Ticket) *stagedAttempt {
	return &stagedAttempt{Client: c, group: group, nodes: c.topology.GetReplicas(group.Shard), request: &StageRequest{Table: group.Table, Ticket: ticket}}
}

// sendPrefix is the function of GetPrefixReporter.
func (a *stagedAttempt) sendPrefix(prefix []byte) {
	if prefix = prefix[:min(len(prefix), MaxPrefixBytes)]; len(prefix) < a.reportedBytes+prefixStepBytes {
		return
	}
	if a.reportedBytes == 0 {
		for _, node := range a.selectPrefixReceivers() {
			a.transfers[node.Replica].prefix = a.startPrefixTransfer(node.Name, a.group.Table)
		}
	}
	a.reportedBytes = len(prefix)
	for _, t := range &a.transfers {
		if t.prefix != nil {
			t.prefix.extend(prefix)
		}
	}
}

// selectPrefixReceivers returns the replicas that complete a quorum with this node. A third copy would only delay theirs.
// It prefers the leader, whose own report needs no message, and then the replica that has last been part of a quorum.
func (a *stagedAttempt) selectPrefixReceivers() []topology.Node {
	local, count := a.local.Load(), quorumSize
	if local != nil && local.node.Shard == a.group.Shard {
		count--
	}
	nodes := slices.DeleteFunc(slices.Clone(a.nodes[:]), func(node topology.Node) bool {
		_, hasRelay := a.relays.Load(node.Name)
		return hasRelay || local != nil && local.node.Name == node.Name || a.getPendingTransfers(node.Name).isStalled()
	})
	leader, _ := a.leaders.Load(a.group)
	getRank := func(node topology.Node) int64 {
		if node.Name == leader {
			return math.MaxInt64
		}
		return a.getPendingTransfers(node.Name).quorumAt.Load()
	}
	slices.SortFunc(nodes, func(first, second topology.Node) int { return cmp.Compare(getRank(second), getRank(first)) })
	return nodes[:min(count, len(nodes))]
}

// endPrefixes follows the build. After an error of that, it also ends their transfers.
func (a *stagedAttempt) endPrefixes(buildError error) {
	for _, t := range &a.transfers {
		if t.prefix == nil {
			continue
		}
		if close(t.prefix.prefixes); buildError != nil {
			t.prefix.stop()
		}
	}
}

// start sends parts to all replicas. release runs when they are no longer read.
func (a *stagedAttempt) start(ctx context.Context, parts []Part, release func()) {
	for _, part := range parts {
		a.sizeBytes += part.getSize()
	}
	a.transferTime = time.Duration(a.sizeBytes/(minBytesPerSecond/1000))*time.Millisecond + time.Duration(len(parts))*timePerFile
	ctx, a.cancel = context.WithTimeout(context.WithoutCancel(ctx), stageTimeout+a.transferTime)
	a.finished = make(chan int, topology.ReplicaCount)
	var runningCount atomic.Int32
	runningCount.Store(topology.ReplicaCount)
	for replica, node := range a.nodes {
		t := &a.transfers[replica]
		t.done = make(chan struct{})
		cores.Go(func() {
			if t.err = a.sendParts(ctx, node.Name, t.prefix, a.request, parts); t.err == nil {
				a.getPendingTransfers(node.Name).succeededAt.Store(time.Now().UnixNano())
			}
			close(t.done)
			a.finished <- replica
			if runningCount.Add(-1) == 0 {
				if a.cancel(); release != nil {
					release()
				}
			}
		})
	}
}

// isLeaderNext reports whether this node is the only holder, and the transfer to the replica leader is still running.
func (a *stagedAttempt) isLeaderNext(leader int) bool {
	local := a.local.Load()
	return local != nil && local.node.Shard == a.group.Shard && a.holders.Has(local.node.Replica) && !(a.holders | a.failed).Has(leader) && len(a.finished) == 0
}

// waitForHolders returns nil once two replicas have made the parts durable, or isSufficient holds.
func (a *stagedAttempt) waitForHolders(ctx context.Context, isSufficient func() bool) error {
	for a.holders.Len() < quorumSize && !isSufficient() {
		if err := a.waitForTransfer(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForTransfer takes the next transfer that ends. It fails if no quorum can be reached any more.
func (a *stagedAttempt) waitForTransfer(ctx context.Context) error {
	select {
	case replica := <-a.finished:
		if a.transfers[replica].err == nil {
			a.holders = a.holders.With(replica)
			a.getPendingTransfers(a.nodes[replica].Name).quorumAt.Store(time.Now().UnixNano())
			return nil
		}
		if a.failed = a.failed.With(replica); a.failed.Len() < quorumSize {
			return nil
		}
	case <-ctx.Done():
		a.cancel()
		return ctx.Err()
	}
	time.AfterFunc(unstageTimeout/2, a.cancel) // The handler of a canceled transfer could write after the deletion.
	var failures []string
	for replica, node := range a.nodes {
		if a.failed.Has(replica) {
			failures = append(failures, fmt.Sprintf("%s: %v", node.Name, a.transfers[replica].err))
		}
	}
	return errors.New(strings.Join(failures, "; "))
}

// trackPendingTransfers follows the commit. It accounts for each running transfer until that ends, and applies the backpressure.
func (a *stagedAttempt) trackPendingTransfers(appliesBackpressure bool) {
	var slowest <-chan struct{}
	for replica, node := range a.nodes {
		done, state := a.transfers[replica].done, a.getPendingTransfers(node.Name)
		select {
		case <-done:
			continue
		default:
		}
		if isBehind := state.pendingBytes.Add(a.sizeBytes)-a.sizeBytes > backpressureBytes; isBehind && state.hasRecentSuccess() {
			slowest = done
		}
		timeout := time.AfterFunc(pendingTransferTimeout+a.transferTime, a.cancel)
		go func() {
			<-done
			timeout.Stop()
			state.pendingBytes.Add(-a.sizeBytes)
		}()
	}
	if appliesBackpressure && slowest != nil {
		select {
		case <-slowest:
		case <-time.After(backpressureDelay):
		}
	}
}

// sendParts returns nil once nodeName has made parts durable. prefix can be nil.
func (c *Client) sendParts(ctx context.Context, nodeName string, prefix *prefixTransfer, request *StageRequest, parts []Part) error {
	if prefix != nil {
		if isAnnounced, err := prefix.complete(ctx, request, parts); isAnnounced {
			return err
		}
	}
	if state := c.getPendingTransfers(nodeName); state.isStalled() {
		return fmt.Errorf("%d bytes of earlier parts are pending, above maxPendingBytes (%d)", state.pendingBytes.Load(), maxPendingBytes)
	}
	stream, err := c.openStageStream(ctx, nodeName, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return sendAndWait(stream, parts)
}

// unstage deletes the files of attempts, none of which was logged, so that a history from part files does not replay them.
// A replica that does not answer deletes them once an entry has closed their tickets.
func (c *Client) unstage(ctx context.Context, shard int, attempts []*stagedAttempt) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTimeout)
	defer cancel()
	go func() {
		defer cancel()
		nodes := c.topology.GetReplicas(shard)
		wait.RunAll(len(nodes), len(nodes), func(replica int) error {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stageTimeout)
			defer cancel()
			for _, attempt := range attempts {
				<-attempt.transfers[replica].done
				if err := c.sendUnstageRequest(ctx, nodes[replica].Name, attempt.request); err != nil {
					return err
				}
			}
			return nil
		})
	}()
	<-ctx.Done()
}

func (c *Client) sendUnstageRequest(ctx context.Context, nodeName string, request *StageRequest) error {
	if relay, hasRelay := c.relays.Load(nodeName); hasRelay {
		if waitForStream(unstageRelayMethod.Open(ctx, c.peers, relay.(string), &stageRelayRequest{NodeName: nodeName, Request: request})) == nil {
			return nil
		}
	}
	return waitForStream(UnstageMethod.Open(ctx, c.peers, nodeName, request))
}
