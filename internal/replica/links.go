package replica

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// heartbeatTimeout is how long a replica can send no heartbeat before it counts as unreachable. A process that
	// dies is noticed at once, because its link closes.
	heartbeatTimeout = 400 * time.Millisecond
	// reconnectAfter replaces a connection to a silent replica, on which TCP may have backed off for minutes.
	reconnectAfter = 2 * time.Second
	// linkFailureTimeout separates a failed link from one whose heartbeats a busy machine has delayed.
	linkFailureTimeout = 10 * time.Second
	// deliveryTimeout replaces a connection on which a reachable replica receives nothing, before it reports a failed link.
	deliveryTimeout = linkFailureTimeout / 2
	// maxQueuedMessages bounds an outbox. The protocol repeats what is dropped.
	maxQueuedMessages = 4096
	maxFrameMessages  = 32
)

// linkMethod carries the messages of all groups, and the heartbeats, from one replica to another.
var linkMethod = peer.NewStreamMethod[linkRequest]("replica.link").WithClass(peer.LinkClass)

type linkRequest struct {
	Node    string
	Process manifest.ProcessID
}

type groupMessage struct {
	_       struct{} `cbor:",toarray"`
	Table   string
	Message replication.Message
}

// linkFrame is one heartbeat.
type linkFrame struct {
	Messages []groupMessage `cbor:"1,keyasint,omitempty"`
	// Processes is set in the first frame of a stream, and when it has changed.
	Processes []processReport `cbor:"2,keyasint,omitempty"`
	Load      load            `cbor:"3,keyasint"`
	// LacksRegistry is the opposite of the sender's replication.Clock.IsRegistryMonitored.
	LacksRegistry bool `cbor:"130,keyasint,omitempty"`
}

// links is the node's contact with the other replicas of its shard, directly and through their registrations.
type links struct {
	mutex     sync.Mutex
	peers     [topology.ReplicaCount]link
	processes processTable
	reports   []processReport // Derived from processes. The slice is replaced, not modified.
	startedAt time.Time
	// historyWakeup signals each change of processes to runHistoryWrites.
	historyWakeup chan struct{}
	// The periodic reads of etcd are overdue at these times since startedAt. They need no mutex.
	lineageDeadline, registrationDeadline atomic.Int64
	lacksRegistry                         [topology.ReplicaCount]atomic.Bool // That of the last frame of each peer.
}

type link struct {
	outbox            []groupMessage
	hasCurrentReports bool // The outbound stream has carried links.reports.
	wakeup            chan struct{}
	process           manifest.ProcessID // The one that counts as the replica, or 0.
	lastHeartbeatAt   time.Time          // Of that process.
	closeOutbound     context.CancelFunc
	connectedAt       time.Time
	deliveredAt       time.Time // When that process last reported that it receives this one's heartbeats.
}

func (l *links) initialize(ownReplica int, ownProcess manifest.ProcessID) {
	for replica := range l.peers {
		l.peers[replica].wakeup = make(chan struct{}, 1)
	}
	l.startedAt, l.historyWakeup = time.Now(), make(chan struct{}, 1)
	l.processes.ownReplica, l.processes.own.Process = ownReplica, ownProcess
	l.updateProcesses()
}

// updateProcesses follows a change of l.processes, and reports whether another process counts. The caller holds mutex.
func (l *links) updateProcesses() (hasChanged bool) {
	for replica := range l.peers {
		target, previous := &l.peers[replica], l.processes.lastCounted[replica]
		if selected := l.processes.selectProcess(replica); selected != target.process {
			target.process, hasChanged = selected, true
		}
		// The outbound stream can still lead to the previous process, which never closes it if it is frozen.
		if previous != 0 && l.processes.lastCounted[replica] != previous && target.closeOutbound != nil && target.connectedAt.Before(target.lastHeartbeatAt) {
			target.closeOutbound()
		}
	}
	wait.Wake(l.historyWakeup)
	if reports := l.processes.buildReports(); !reflect.DeepEqual(reports, l.reports) {
		l.reports = reports
		for replica := range l.peers {
			l.peers[replica].hasCurrentReports = false
			wait.Wake(l.peers[replica].wakeup)
		}
	}
	return hasChanged
}

func (l *links) getProcesses() (processes [topology.ReplicaCount]manifest.ProcessID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for replica := range l.peers {
		processes[replica] = l.peers[replica].process
	}
	return processes
}

func (l *links) send(table string, envelopes []replication.Envelope) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, envelope := range envelopes {
		if target := &l.peers[envelope.To]; len(target.outbox) < maxQueuedMessages {
			target.outbox = append(target.outbox, groupMessage{Table: table, Message: envelope.Message})
			wait.Wake(target.wakeup)
		}
	}
}

func (l *links) takeFrame(replica int) linkFrame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := &l.peers[replica]
	count := min(len(target.outbox), maxFrameMessages)
	frame := linkFrame{Messages: target.outbox[:count]}
	if !target.hasCurrentReports {
		frame.Processes, target.hasCurrentReports = l.reports, true
	}
	if target.outbox = target.outbox[count:]; len(target.outbox) > 0 {
		wait.Wake(target.wakeup)
	} else {
		target.outbox = nil
	}
	return frame
}

func (h *Host) startLinks() {
	for replica := range h.names {
		if replica != h.node.Replica {
			h.tasks.start(func(ctx context.Context) { h.runOutboundLink(ctx, replica) })
		}
	}
	h.tasks.start(h.runTicks)
}

func (h *Host) runOutboundLink(ctx context.Context, replica int) {
	for {
		linkContext, cancel := context.WithCancel(ctx)
		target := &h.links.peers[replica]
		h.links.mutex.Lock()
		target.closeOutbound, target.connectedAt, target.hasCurrentReports = cancel, time.Now(), false
		h.links.mutex.Unlock()
		err := h.sendFrames(linkContext, replica)
		cancel()
		h.config.Logger.Debug("the link has ended", "to", h.names[replica], "error", err)
		h.links.mutex.Lock()
		target.outbox = nil
		h.links.mutex.Unlock()
		if !wait.Sleep(ctx, heartbeatInterval/2) {
			return
		}
	}
}

func (h *Host) sendFrames(ctx context.Context, replica int) error {
	stream, err := linkMethod.Open(ctx, h.config.PeerClient, h.names[replica], &linkRequest{Node: h.node.Name, Process: h.process})
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		frame := h.links.takeFrame(replica)
		frame.Load, frame.LacksRegistry = h.loads.getLoads()[h.node.Replica], !h.links.isRegistryMonitored(time.Now())
		if err := stream.Send(frame); err != nil {
			return err
		}
		if err := stream.Flush(); err != nil {
			return err
		}
		select {
		case <-h.links.peers[replica].wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (h *Host) handleLink(_ context.Context, request *linkRequest, stream *peer.Stream) error {
	sender, found := h.config.Topology.FindNode(request.Node)
	if !found || sender.Shard != h.node.Shard || sender.Replica == h.node.Replica {
		return errcode.New(errcode.BadArguments, "node %q is not another replica of shard %d", request.Node, h.node.Shard)
	}
	source := &inboundStream{replica: sender.Replica, process: request.Process}
	defer h.changeProcesses(func(table *processTable) {
		table.streams = slices.DeleteFunc(table.streams, func(other *inboundStream) bool { return other == source })
	})
	renewSource := func() { h.links.renewStream(source) } // On a slow link, one frame can outlast heartbeatTimeout.
	for {
		var frame linkFrame
		if err := stream.ReceiveWithProgress(&frame, renewSource); err != nil {
			return err
		}
		if !h.recordHeartbeat(source, frame.Processes) {
			continue // The stream stays open, so that its sender can count once another process of the replica is gone.
		}
		h.links.lacksRegistry[sender.Replica].Store(frame.LacksRegistry)
		h.loads.update(sender.Replica, func(reported *load) { *reported = frame.Load })
		for _, received := range frame.Messages {
			if g := h.findGroup(received.Table); g != nil && received.Message.From == sender.Replica {
				g.enqueueEvent(func() { g.machine.Receive(received.Message) })
			}
		}
	}
}

// recordHeartbeat reports whether the process of source counts as its replica. reports is nil if they have not changed.
func (h *Host) recordHeartbeat(source *inboundStream, reports []processReport) (isCounted bool) {
	isListed, isCounted := h.links.renewStream(source)
	if !isListed || reports != nil {
		h.changeProcesses(func(table *processTable) {
			if !isListed {
				table.streams = append(table.streams, source)
			}
			if reports != nil {
				table.applyReports(source, reports)
			}
		})
		_, isCounted = h.links.renewStream(source)
	}
	return isCounted && !h.hasFailed.Load()
}

func (l *links) renewStream(source *inboundStream) (isListed, isCounted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source.lastHeartbeatAt = time.Now()
	isCounted = l.peers[source.replica].process == source.process
	if isCounted {
		l.peers[source.replica].lastHeartbeatAt = source.lastHeartbeatAt
	}
	return slices.Contains(l.processes.streams, source), isCounted
}

// expire removes the silent processes. It reports whether another process counts, and when the next can expire.
func (l *links) expire(now, resumedAt time.Time) (hasChanged bool, nextExpiry time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nextExpiry = now.Add(heartbeatTimeout)
	streamCount := len(l.processes.streams)
	l.processes.streams = slices.DeleteFunc(l.processes.streams, func(stream *inboundStream) bool {
		remaining := max(heartbeatTimeout-now.Sub(stream.lastHeartbeatAt), 2*heartbeatInterval-now.Sub(resumedAt))
		if remaining > 0 && remaining < nextExpiry.Sub(now) {
			nextExpiry = now.Add(remaining)
		}
		return remaining <= 0
	})
	hasChanged = len(l.processes.streams) < streamCount && l.updateProcesses()
	for replica := range l.peers {
		source := &l.peers[replica]
		if l.processes.isReceivedBy(source.process) {
			source.deliveredAt = now
		}
		confirmedAt, timeout := source.deliveredAt, deliveryTimeout
		if source.process == 0 {
			confirmedAt, timeout = source.lastHeartbeatAt, reconnectAfter
		}
		if source.closeOutbound != nil && min(now.Sub(confirmedAt), now.Sub(source.connectedAt)) > timeout {
			source.closeOutbound()
		}
	}
	return hasChanged, nextExpiry
}

// HasLinkTo reports whether nodeName is a reachable replica of this node's shard.
func (h *Host) HasLinkTo(nodeName string) bool {
	node, isKnown := h.config.Topology.FindNode(nodeName)
	return isKnown && node.Shard == h.node.Shard && h.links.getProcesses()[node.Replica] != 0
}

// HasLinkFailed reports whether replica, which is another one of this node's shard, has sent no heartbeat for linkFailureTimeout,
// or received none. A failure in one direction therefore shows at both ends.
func (h *Host) HasLinkFailed(replica int) bool { return h.links.hasFailed(replica, time.Now()) }

func (l *links) hasFailed(replica int, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(now.Sub(l.startedAt), now.Sub(l.peers[replica].deliveredAt)) > linkFailureTimeout
}
