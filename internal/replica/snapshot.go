package replica

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	blockWritesPerMessage = 4096
	snapshotRetryDelay    = 200 * time.Millisecond
)

// Both methods answer with a sequence of snapshotMessage.
var (
	snapshotMethod = peer.NewStreamMethod[snapshotRequest]("replica.snapshot")
	insertsMethod  = peer.NewStreamMethod[insertsRequest]("replica.inserts")
)

type snapshotRequest struct {
	Table   string
	Request replication.SnapshotRequest
}

// insertsRequest asks for the block IDs that part files hold.
type insertsRequest struct {
	Table string
	Files []inventory.File
}

type snapshotMessage struct {
	Chunk  []byte
	Writes []manifest.BlockWrite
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

// receiveSnapshotMessages adds the records that a stream carries to the block ID index, and returns its chunks. The
// records count only once the manifest contains their positions, so an interrupted transfer is harmless.
func receiveSnapshotMessages[Request any](ctx context.Context, g *group, replica int, method peer.StreamMethod[Request], request *Request) (chunks [][]byte, err error) {
	err = g.runWhileReachable(ctx, replica, func(ctx context.Context) error {
		stream, err := method.Open(ctx, g.host.config.PeerClient, g.host.names[replica], request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for {
			var message snapshotMessage
			if err := stream.Receive(&message); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if message.Chunk != nil {
				chunks = append(chunks, message.Chunk)
				continue
			}
			// The mutex excludes the sweep of forgotten block IDs.
			if g.runLocked(func() { err = g.journal.AddBlockWrites(message.Writes) }); err != nil {
				return err
			}
		}
	})
	return chunks, err
}

func (g *group) fetchSnapshot(ctx context.Context, request replication.SnapshotRequest) {
	var snapshot *manifest.Manifest
	chunks, err := receiveSnapshotMessages(ctx, g, request.From, snapshotMethod, &snapshotRequest{Table: g.id.Table, Request: request})
	if err == nil {
		snapshot, err = manifest.Decode(chunks)
	}
	if err != nil {
		g.logger.Warn("the transfer of the manifest failed, and will be tried again", "from", g.host.names[request.From], "error", err)
		wait.Sleep(ctx, snapshotRetryDelay)
	}
	g.enqueueEvent(func() { g.machine.HandleSnapshot(request, snapshot) })
}

func (g *group) handleSnapshot(_ context.Context, request *snapshotRequest, stream *peer.Stream) error {
	var chunks [][]byte
	var knownIndex uint64
	g.runLocked(func() {
		if state := g.machine.GetSnapshot(request.Request.Epoch); state != nil {
			if chunks = state.Encode(); state.Contains(request.Request.Known) {
				knownIndex = request.Request.Known.Index
			}
		}
	})
	errDeposed := errcode.New(errcode.TableIsReadOnly, "node %s no longer leads epoch %s", g.host.node.Name, request.Request.Epoch)
	if chunks == nil {
		return errDeposed
	}
	for _, chunk := range chunks {
		if err := stream.Send(snapshotMessage{Chunk: chunk}); err != nil {
			return err
		}
	}
	// The index is read after the manifest, so it has every record up to the manifest's position. A record
	// that the sweep deletes in between belongs to a drop that the receiver journals before it votes.
	sender, scannedCount := blockSender{stream: stream}, 0
	err := g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) (err error) {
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

func (g *group) rebuildIndex(ctx context.Context, request *replication.IndexRequest) {
	var err error
	for replica, files := range request.Files {
		if len(files) > 0 && err == nil {
			_, err = receiveSnapshotMessages(ctx, g, replica, insertsMethod, &insertsRequest{Table: g.id.Table, Files: files})
		}
	}
	repeated := map[manifest.Range]bool{}
	if request.Rebuilt != nil && err == nil {
		err = g.journal.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
			for _, blocks := range request.Rebuilt.ListRepeatedParts(writes) {
				repeated[blocks] = true
			}
			return ctx.Err()
		})
	}
	g.enqueueEvent(func() { g.machine.HandleIndexRebuilt(request.Epoch, slices.Collect(maps.Keys(repeated)), err) })
}

func (g *group) handleInserts(_ context.Context, request *insertsRequest, stream *peer.Stream) error {
	var handles []*part.File
	g.runLocked(func() { handles = g.files.pin(request.Files) })
	defer g.files.unpin(request.Files)
	sender := blockSender{stream: stream}
	var corruption error
	for index, file := range request.Files {
		err := handles[index].ScanInserts(func(insert part.Insert) error {
			return sender.add(manifest.BlockWrite{
				ID: insert.BlockID, ContentHash: insert.ContentHash, Position: file.Position(),
				Partitions: []string{file.Partition}, PartitionCount: insert.PartitionCount,
			})
		})
		if errors.Is(err, part.ErrCorrupt) {
			// The file is detached, so the next attempt uses another replica's copy or goes without.
			g.reportCorrupt(handles[index], err)
			corruption = err
		} else if err != nil {
			return err
		}
	}
	return errors.Join(sender.flush(), corruption)
}
