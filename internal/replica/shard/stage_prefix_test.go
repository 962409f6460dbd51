package shard_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func createRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// A writer outside the shard sends a prefix to two replicas. Only they can complete the quorum, and the build ends once they have it.
func TestPartIsSentAgainOnlyIfItWasNotAnnounced(t *testing.T) {
	t.Parallel()
	const prefixBytes = 1 << 20
	data, errFailed := createRandomBytes(prefixBytes+1000), errors.New("failed")
	for _, failure := range []string{"none", "before the announcement", "after the announcement"} {
		t.Run(failure, func(t *testing.T) {
			network := peertest.Start(t, 1)
			var prefixes sync.WaitGroup
			prefixes.Add(2)
			checkBytes := func(prefix []byte, rest io.Reader) error {
				suffix := make([]byte, len(data)-len(prefix))
				_, err := io.ReadFull(rest, suffix)
				if err == nil && !bytes.Equal(slices.Concat(prefix, suffix), data) {
					t.Error("a replica has received other bytes")
				}
				return err
			}
			for _, server := range network.Servers {
				var hasPrefix atomic.Bool
				shard.SubmitMethod.Handle(server, func(context.Context, *shard.SubmitRequest) (*replication.Reply, error) {
					return &replication.Reply{Epoch: 1, Verdicts: []manifest.Verdict{{Kind: manifest.NewBlock}}}, nil
				})
				shard.StageMethod.Handle(server, func(_ context.Context, _ *shard.StageRequest, stream *peer.Stream) error {
					if !hasPrefix.Load() {
						return errFailed
					} else if failure != "before the announcement" {
						t.Error("an announced part was sent again")
					}
					return checkBytes(nil, stream)
				})
				shard.PrefixedStageMethod.Handle(server, func(_ context.Context, _ *string, stream *peer.Stream) error {
					prefix := make([]byte, prefixBytes)
					_, err := io.ReadFull(stream, prefix)
					hasPrefix.Store(true)
					if prefixes.Done(); failure == "before the announcement" {
						return errFailed
					}
					if err = errors.Join(err, stream.Send(struct{}{}), stream.Receive(&shard.StageRequest{}), checkBytes(prefix, stream)); failure != "none" {
						return errFailed
					}
					return err
				})
			}
			outcome := shard.NewClient(network.Topology, network.Clients["s1r1"]).Insert(t.Context(), shard.InsertRequest{
				Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{{}},
				Build: func(ctx context.Context, _ []shard.Selection) ([]shard.Part, func(), error) {
					shard.GetPrefixReporter(ctx)(data[:prefixBytes/2])
					shard.GetPrefixReporter(ctx)(data[:prefixBytes])
					prefixes.Wait()
					return []shard.Part{{PartitionID: "1", RowCount: 1, Blocks: []int{0}, Data: data}}, nil, nil
				},
			})[0]
			if (outcome.Err != nil) != (failure == "after the announcement") {
				t.Errorf("the insert has ended with %v", outcome.Err)
			}
		})
	}
}

// More builds run at once than a replica takes prefixes. One fails, and one part is larger than shard.MaxPrefixBytes.
func TestReplicasStorePartsThatArriveDuringTheirBuild(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	sizes, errFailed := []int{1 << 20, shard.MaxPrefixBytes + 1<<20, 1 << 20, 1 << 20, 1 << 20, 1 << 20}, errors.New("failed")
	var builds, clients sync.WaitGroup
	builds.Add(len(sizes))
	for index, sizeBytes := range sizes {
		block, finishBuild := shard.Block{ID: schema.BlockID{byte(index + 1)}, BlockIdentity: manifest.BlockIdentity{PartitionCount: 1}}, sync.OnceFunc(builds.Done)
		build := func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			numbers, texts := column.NewFixed[uint64](), column.NewStrings()
			for text := range slices.Chunk(createRandomBytes(sizeBytes), 4<<10) {
				numbers.Values = append(numbers.Values, 0)
				texts.Append(text)
			}
			insert := part.Insert{BlockID: block.ID, RowCount: uint64(numbers.Len()), AttemptIDSum: rand.Uint64() | 1, PartitionCount: 1, TableVersion: selections[0].TableVersion}
			builder, reportedBytes := part.AcquireBuilder(), 0
			defer builder.Release()
			builder.SetPrefixReporter(func(prefix []byte) {
				reportedBytes = len(prefix)
				shard.GetPrefixReporter(ctx)(prefix)
			})
			data, err := builder.Build(nil, part.Identity{Table: shardtest.Table, Shard: 1, PartitionID: "0", Partition: "0", Inserts: []part.Insert{insert}},
				part.CompressionAuto, &column.Block{Vectors: []column.Vector{numbers, numbers, texts}, RowCount: numbers.Len()})
			if reportedBytes < sizeBytes {
				t.Errorf("the build has reported %d bytes, expected at least %d", reportedBytes, sizeBytes)
			}
			finishBuild()
			if builds.Wait(); index == 0 {
				return nil, nil, errFailed
			}
			return []shard.Part{{PartitionID: "0", RowCount: insert.RowCount, AttemptIDSum: insert.AttemptIDSum, Blocks: []int{0}, Data: data}}, nil, err
		}
		clients.Go(func() {
			defer finishBuild()
			err := s.Client.Insert(t.Context(), shard.InsertRequest{Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{block}, Build: build})[0].Err
			if index == 0 && !errors.Is(err, errFailed) || index > 0 && err != nil {
				t.Errorf("insert %d has ended with %v", index, err)
			}
		})
	}
	clients.Wait()
	s.Sync()
	for _, r := range s.Replicas {
		var snapshot *part.Snapshot
		s.WaitUntil(r.Name+" answers a read", func(ctx context.Context) (err error) {
			snapshot, err = r.Host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{})
			return err
		})
		var rowCount uint64
		for _, file := range snapshot.Partitions[0].Files {
			require.NoError(t, file.Verify(t.Context(), nil))
			rowCount += file.RowCount()
		}
		if snapshot.Release(); rowCount != (shard.MaxPrefixBytes+5<<20)/(4<<10) {
			t.Errorf("%s has %d rows, expected those of five inserts", r.Name, rowCount)
		}
	}
}
