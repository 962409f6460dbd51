package replica_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// fillBlockIndex adds recordCount records to the block ID index of a stopped replica.
func fillBlockIndex(t *testing.T, disk *shardtest.Disk, recordCount int) {
	store, err := journal.Open(journal.Config{FS: disk, Directory: shardtest.DataDirectory + "/journal", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	group, err := store.GetGroup(shardtest.Table.UUID)
	require.NoError(t, err)
	writes := make([]manifest.BlockWrite, recordCount)
	for index := range writes {
		writes[index].ID, writes[index].Position = schema.BlockID{1, byte(index >> 8), byte(index)}, manifest.Position{Epoch: 1, Index: 1}
	}
	require.NoError(t, errors.Join(group.AddBlockWrites(writes), store.Close()))
}

func TestSnapshotIncludesInsertsDuringItsTransfer(t *testing.T) {
	const oldRecordCount = 15000 // The sender blocks in the second message of its scan.
	s, clients := shardtest.New(t, shardtest.StartEtcd(t), "main"), map[int]*peer.Client{}
	s.Configure = func(index int, config *replica.Config) { clients[index] = config.PeerClient }
	s.Create()
	s.Stop(0, 1, 2)
	for _, r := range s.Replicas {
		fillBlockIndex(t, r.Disk, oldRecordCount)
	}
	s.Start(0, 1, 2)
	s.Sync()
	batch := 0
	s.WaitUntil("a transfer ends in its epoch", func(ctx context.Context) error {
		leader := s.FindLeader()
		start, err := s.Client.ReadPosition(ctx, shardtest.Group)
		if err != nil {
			return err
		}
		// A connection of a node to itself buffers less than one message.
		stream, err := peer.NewStreamMethod[map[string]any]("replica.snapshot").Open(ctx, clients[leader], s.Replicas[leader].Name,
			&map[string]any{"Table": shardtest.Table.UUID, "Request": replication.SnapshotRequest{Epoch: start.Epoch}})
		require.NoError(t, err)
		defer stream.Close()
		var chunks [][]byte
		var newestRecord manifest.Position
		for messageCount := 0; err == nil; messageCount++ {
			if messageCount == 1 {
				s.Insert(batch)
				batch++
			}
			var message struct {
				Chunk  []byte
				Writes []manifest.BlockWrite
			}
			if err = stream.Receive(&message); message.Chunk != nil {
				chunks = append(chunks, message.Chunk)
			}
			for _, write := range message.Writes {
				if write.Position.Index > start.Index {
					newestRecord = write.Position
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		state, err := manifest.Decode(chunks)
		require.NoError(t, err)
		if newestRecord.Index == 0 || !state.Contains(newestRecord) {
			t.Fatalf("the manifest is at %s and the newest record at %s, expected both after %s", state.Head.Position, newestRecord, start)
		}
		return nil
	})
}
