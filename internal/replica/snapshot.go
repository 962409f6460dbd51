package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	blockWritesPerMessage = 4096
	snapshotRetryDelay    = 200 * time.Millisecond
)

// snapshotMethod answers with a sequence of snapshotMessage.
var snapshotMethod = peer.NewStreamMethod[snapshotRequest]("replica.snapshot")

type snapshotRequest struct {
	Table   string
	Request replication.SnapshotRequest
}

type snapshotMessage struct {
	Chunk     []byte
	Unindexed replication.IndexRange // With each chunk.
	Writes    []manifest.BlockWrite
}

// blockSender sends the records of a block ID index in batches.
type blockSender struct {
	stream *peer.Stream
	writes []manifest.BlockWrite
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
	var chunks [][]byte
	var unindexed replication.IndexRange
	for err == nil {
		var message snapshotMessage
		err = stream.Receive(&message)
		if message.Chunk != nil {
			chunks, unindexed = append(chunks, message.Chunk), message.Unindexed
		} else if err == nil {
			err = g.addBlockWrites(message.Writes)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	state, err := manifest.Decode(chunks)
	if err != nil {
		return nil, err
	}
	return &replication.Snapshot{Manifest: state, Unindexed: unindexed}, nil
}

func (g *group) fetchSnapshot(ctx context.Context, request replication.SnapshotRequest) {
	var snapshot *replication.Snapshot
	err := g.runWhileReachable(ctx, request.From, func(ctx context.Context) (err error) {
		snapshot, err = g.receiveSnapshot(ctx, request)
		return err
	})
	if err != nil {
		g.logger.Warn("the transfer of the manifest failed, and will be tried again", "from", g.host.names[request.From], "error", err)
		wait.Sleep(ctx, snapshotRetryDelay)
	}
	g.enqueueEvent(func() { g.machine.HandleSnapshot(request, snapshot) })
}

func (g *group) handleSnapshot(_ context.Context, request *snapshotRequest, stream *peer.Stream) error {
	var chunks [][]byte
	var knownIndex uint64
	var unindexed replication.IndexRange
	g.runLocked(func() {
		if snapshot := g.machine.GetSnapshot(request.Request.Epoch); snapshot != nil {
			chunks, unindexed = snapshot.Manifest.Encode(), snapshot.Unindexed
			knownIndex = snapshot.Manifest.GetSharedIndex(request.Request.Known)
		}
	})
	errDeposed := errcode.New(errcode.TableIsReadOnly, "node %s no longer leads epoch %s", g.host.node.Name, request.Request.Epoch)
	if chunks == nil {
		return errDeposed
	}
	for _, chunk := range chunks {
		if err := stream.Send(snapshotMessage{Chunk: chunk, Unindexed: unindexed}); err != nil {
			return err
		}
	}
	// The index is read after the manifest, so it has every record up to the manifest's position. A record
	// that the sweep deletes in between belongs to a drop that the receiver journals before it votes.
	sender, scannedCount := blockSender{stream: stream}, 0
	reportProgress := newProgressReporter(stream, snapshotMessage{})
	err := g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		err := reportProgress()
		// The receiver discards the transfer of an earlier epoch, and starts the next one only after its end.
		if scannedCount++; scannedCount%blockWritesPerMessage == 0 {
			g.runLocked(func() {
				if g.machine.GetSnapshot(request.Request.Epoch) == nil {
					err = errDeposed
				}
			})
		}
		for _, write := range writes {
			if write.Position.Index > knownIndex {
				err = errors.Join(err, sender.add(write))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return sender.flush()
}
