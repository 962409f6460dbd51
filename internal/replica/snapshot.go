package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	blockWritesPerMessage = 4096
	maxQueuedBlockWrites  = 64 * blockWritesPerMessage
	snapshotRetryDelay    = 200 * time.Millisecond
)

// snapshotMethod answers with a sequence of snapshotMessage.
var snapshotMethod = peer.NewStreamMethod[snapshotRequest]("replica.snapshot").WithClass(peer.TransferClass)

type snapshotRequest struct {
	Table   string
	Request replication.SnapshotRequest
}

type snapshotMessage struct {
	Chunk     []byte
	Unindexed replication.IndexRange // With each chunk.
	Writes    []manifest.BlockWrite
	Entry     []byte // One of replication.Snapshot.Entries.
}

// blockSender sends the records of a block ID index in batches.
type blockSender struct {
	stream *peer.Stream
	writes []manifest.BlockWrite
	queued []manifest.BlockWrite // Applied during the transfer. Guarded by the group's mutex.
}

// queueBlockWrites passes applied records to the running transfers, and stops that for one that cannot keep up.
func (g *group) queueBlockWrites(writes []manifest.BlockWrite) {
	g.blockSenders = slices.DeleteFunc(g.blockSenders, func(sender *blockSender) bool { return len(sender.queued) > maxQueuedBlockWrites })
	for _, sender := range g.blockSenders {
		sender.queued = append(sender.queued, writes...)
	}
}

func (s *blockSender) add(write manifest.BlockWrite) error {
	if s.writes = append(s.writes, write); len(s.writes) < blockWritesPerMessage {
		return nil
	}
	return s.flush()
}

func (s *blockSender) flush() error {
	err := s.stream.Send(snapshotMessage{Writes: s.writes})
	s.writes = s.writes[:0]
	return err
}

// receiveSnapshot adds the sender's records to the block ID index, and returns its manifest. The records count only
// once the manifest contains their positions, so an interrupted transfer is harmless.
func (g *group) receiveSnapshot(ctx context.Context, request replication.SnapshotRequest) (*replication.Snapshot, error) {
	stream, err := snapshotMethod.Open(ctx, g.host.config.PeerClient, g.host.names[request.From], &snapshotRequest{Table: g.id.Table, Request: request})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	stream.SetIdleTimeout(maxIdleTimeout)
	var chunks, encodedEntries [][]byte
	var unindexed replication.IndexRange
	for err == nil {
		var message snapshotMessage
		err = stream.Receive(&message)
		if message.Chunk != nil {
			chunks, unindexed = append(chunks, message.Chunk), message.Unindexed
		} else if message.Entry != nil {
			encodedEntries = append(encodedEntries, message.Entry)
		} else if err == nil {
			err = g.journal.AddBlockWrites(message.Writes)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	state, err := manifest.Decode(chunks)
	if err != nil {
		return nil, err
	}
	entries, err := manifest.DecodeEntries(encodedEntries)
	if err != nil {
		return nil, err
	}
	return &replication.Snapshot{Manifest: state, Unindexed: unindexed, Entries: entries}, nil
}

var snapshotWork = Work{Effect: "the replica cannot fetch the manifest", Action: RetryAction, isCatchUp: true}

func (g *group) fetchSnapshot(ctx context.Context, request replication.SnapshotRequest) {
	var snapshot *replication.Snapshot
	err := g.runWhileReachable(ctx, request.From, func(ctx context.Context) (err error) {
		snapshot, err = g.receiveSnapshot(ctx, request)
		return err
	})
	if g.workFailures.record(snapshotWork, err); err != nil {
		g.logger.Warn("the transfer of the manifest failed, and will be tried again", "from", g.host.names[request.From], "error", err)
		wait.Sleep(ctx, snapshotRetryDelay)
	}
	g.enqueueEvent(func() { g.machine.HandleSnapshot(request, snapshot) })
}

// snapshotTransfer is the leader's side of a snapshot. The scan of the index can outlast the retained log, so it also
// sends the records that are applied meanwhile, and ends with the manifest of that time.
type snapshotTransfer struct {
	blockSender
	group        *group
	epoch        manifest.Epoch
	chunks       [][]byte
	entries      [][]byte // They follow chunks.
	unindexed    replication.IndexRange
	reindexIndex uint64
}

func (g *group) handleSnapshot(ctx context.Context, request *snapshotRequest, stream *peer.Stream) error {
	t := &snapshotTransfer{blockSender: blockSender{stream: stream}, group: g, epoch: request.Request.Epoch}
	var knownIndex uint64
	err := t.visitSnapshot(func(snapshot *replication.Snapshot) {
		t.encodeHistory(snapshot)
		t.unindexed, t.reindexIndex = snapshot.Unindexed, snapshot.Manifest.GetReindexIndex()
		knownIndex, g.blockSenders = snapshot.Manifest.GetSharedIndex(request.Request.Known), append(g.blockSenders, &t.blockSender)
	})
	if err != nil {
		return err
	}
	defer g.readState(func() {
		g.blockSenders = slices.DeleteFunc(g.blockSenders, func(sender *blockSender) bool { return sender == &t.blockSender })
	})
	// The index is read after the manifest, so it has every record up to the manifest's position. A record
	// that the sweep deletes in between belongs to a drop that the receiver journals before it votes.
	if err := g.disk.Flush(ctx); err != nil {
		return err
	}
	scannedCount, reportProgress := 0, newProgressReporter(stream, snapshotMessage{})
	err = g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		err := reportProgress()
		if scannedCount++; scannedCount%blockWritesPerMessage == 0 {
			err = cmp.Or(err, ctx.Err(), t.sendQueued(false))
		}
		for _, write := range writes {
			if write.Position.Index > knownIndex {
				err = errors.Join(err, t.add(write))
			}
		}
		return err
	})
	if err == nil {
		err = cmp.Or(t.sendQueued(true), t.flush())
	}
	for index := 0; index < len(t.chunks) && err == nil; index++ {
		err = stream.Send(snapshotMessage{Chunk: t.chunks[index], Unindexed: t.unindexed})
	}
	for index := 0; index < len(t.entries) && err == nil; index++ {
		err = stream.Send(snapshotMessage{Entry: t.entries[index]})
	}
	return err
}

func (t *snapshotTransfer) encodeHistory(snapshot *replication.Snapshot) {
	t.chunks, t.entries = snapshot.Manifest.Encode(), manifest.EncodeEntries(snapshot.Entries)
}

// visitSnapshot calls visit under the group's mutex. It fails after the epoch, because the receiver then discards the
// transfer, and starts the next one only after its end.
func (t *snapshotTransfer) visitSnapshot(visit func(*replication.Snapshot)) (err error) {
	t.group.readState(func() {
		if snapshot := t.group.machine.GetSnapshot(t.epoch); snapshot != nil {
			visit(snapshot)
		} else {
			err = errcode.New(errcode.TableIsReadOnly, "node %s no longer leads epoch %s", t.group.host.node.Name, t.epoch)
		}
	})
	return err
}

// sendQueued sends the records that were applied since its last call. If isLast, it also takes the present manifest,
// unless records are absent from the queue: it has overflowed, or the leader can have read some from part files.
func (t *snapshotTransfer) sendQueued(isLast bool) error {
	var queued []manifest.BlockWrite
	err := t.visitSnapshot(func(snapshot *replication.Snapshot) {
		queued, t.queued = t.queued, nil
		hasAllRecords := slices.Contains(t.group.blockSenders, &t.blockSender) &&
			t.unindexed.After >= t.unindexed.Through && snapshot.Manifest.GetReindexIndex() == t.reindexIndex
		if isLast && hasAllRecords {
			t.encodeHistory(snapshot)
		}
	})
	for index := 0; index < len(queued) && err == nil; index++ {
		err = t.add(queued[index])
	}
	return err
}
