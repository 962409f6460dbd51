package replica

import (
	"context"
	"sync"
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
	// maxQueuedMessages bounds an outbox. The protocol repeats what is dropped.
	maxQueuedMessages = 4096
	maxFrameMessages  = 32
)

// linkMethod carries the messages of all groups, and the heartbeats, from one replica to another.
var linkMethod = peer.NewStreamMethod[linkRequest]("replica.link")

type linkRequest struct {
	Node    string
	Process manifest.ProcessID
}

type groupMessage struct {
	_       struct{} `cbor:",toarray"`
	Table   string
	Message replication.Message
}

// links is the node's contact with the other replicas of its shard.
type links struct {
	mutex sync.Mutex
	peers [topology.ReplicaCount]link
}

type link struct {
	outbox          []groupMessage
	wakeup          chan struct{}
	process         manifest.ProcessID // 0 while the replica is unreachable.
	lastHeartbeatAt time.Time
	// inbound is the stream of the last heartbeat, and closeOutbound ends the stream in the other direction.
	inbound       *linkRequest
	closeOutbound context.CancelFunc
	connectedAt   time.Time
}

func (l *links) initialize() {
	for replica := range l.peers {
		l.peers[replica].wakeup = make(chan struct{}, 1)
	}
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
			wake(target.wakeup)
		}
	}
}

func (l *links) takeFrame(replica int) []groupMessage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := &l.peers[replica]
	count := min(len(target.outbox), maxFrameMessages)
	frame := target.outbox[:count]
	if target.outbox = target.outbox[count:]; len(target.outbox) > 0 {
		wake(target.wakeup)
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
		target.closeOutbound, target.connectedAt = cancel, time.Now()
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
		if err := stream.Send(h.links.takeFrame(replica)); err != nil {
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
	defer h.closeInbound(sender.Replica, request)
	for isRefused := false; ; {
		var frame []groupMessage
		if err := stream.Receive(&frame); err != nil {
			return err
		}
		if !h.recordHeartbeat(sender.Replica, request) {
			// The stream stays open, so that the sender is accepted once the other process is gone. It never reads
			// the stream, so it would not notice its end.
			if !isRefused {
				h.config.Logger.Warn("refusing a second process that claims a replica", "replica", request.Node)
			}
			isRefused = true
			continue
		}
		for _, received := range frame {
			if g := h.findGroup(received.Table); g != nil && received.Message.From == sender.Replica {
				g.enqueueEvent(func() { g.machine.Receive(received.Message) })
			}
		}
	}
}

// recordHeartbeat reports false if another process of the same replica is sending heartbeats.
func (h *Host) recordHeartbeat(replica int, request *linkRequest) bool {
	h.links.mutex.Lock()
	source := &h.links.peers[replica]
	previous := source.process
	if previous == 0 || previous == request.Process {
		source.process, source.lastHeartbeatAt, source.inbound = request.Process, time.Now(), request
	}
	h.links.mutex.Unlock()
	if previous == 0 {
		h.tickGroups()
	}
	return previous == 0 || previous == request.Process
}

func (h *Host) closeInbound(replica int, request *linkRequest) {
	h.links.mutex.Lock()
	if source := &h.links.peers[replica]; source.inbound == request {
		source.process = 0
	}
	h.links.mutex.Unlock()
	h.tickGroups()
}

// expire marks the silent replicas unreachable. It reports whether there were any, and when the next can expire.
func (l *links) expire(now, resumedAt time.Time) (hasChanged bool, nextExpiry time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nextExpiry = now.Add(heartbeatTimeout)
	for replica := range l.peers {
		source := &l.peers[replica]
		if source.process != 0 {
			remaining := max(heartbeatTimeout-now.Sub(source.lastHeartbeatAt), 2*heartbeatInterval-now.Sub(resumedAt))
			if remaining <= 0 {
				source.process, hasChanged = 0, true
			} else if remaining < nextExpiry.Sub(now) {
				nextExpiry = now.Add(remaining)
			}
		}
		if source.process == 0 && source.closeOutbound != nil && now.Sub(source.lastHeartbeatAt) > reconnectAfter && now.Sub(source.connectedAt) > reconnectAfter {
			source.closeOutbound()
		}
	}
	return hasChanged, nextExpiry
}
