package shardtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// rowsPerShare makes a part larger than a block of MemFS, which is the unit of a torn file.
const rowsPerShare = 600

var (
	// Table has the batch number, a random value and a text that compresses well.
	Table = parttest.NewTable([]*column.Type{column.UInt64, column.UInt64, column.String}, 1)
	// Group is the group of the first Shard.
	Group = manifest.GroupID{Table: Table.UUID, Shard: 1}
	// Partitions lists the partitions that each batch writes.
	Partitions = []string{"0", "1"}
)

// Share is the rows of one batch in one partition.
type Share struct {
	Batch     int
	Partition string
}

func generateRows(batch int) *column.Block {
	random := rand.New(rand.NewPCG(uint64(batch), 0))
	batches, values, texts := column.NewFixed[uint64](), column.NewFixed[uint64](), column.NewStrings()
	for row := range rowsPerShare {
		batches.Values, values.Values = append(batches.Values, uint64(batch)), append(values.Values, random.Uint64())
		texts.Append(fmt.Appendf(nil, "https://example.com/landing/%d", row%50))
	}
	return &column.Block{Vectors: []column.Vector{batches, values, texts}, RowCount: rowsPerShare}
}

// TryInsert makes one request to save batch. The batch number is its block ID.
func (s *Shard) TryInsert(ctx context.Context, batch int) shard.Outcome {
	var blockID schema.BlockID
	binary.BigEndian.PutUint64(blockID[:], uint64(batch)+1)
	return s.TryInsertInto(ctx, Table, blockID, Partitions, batch)
}

// TryInsertInto is TryInsert for another version of Table, another block ID or other partitions.
func (s *Shard) TryInsertInto(ctx context.Context, table *schema.Table, blockID schema.BlockID, partitions []string, batch int) shard.Outcome {
	block := shard.Block{BlockIdentity: manifest.BlockIdentity{PartitionCount: uint32(len(partitions))}}
	block.ID = blockID
	block.ContentHash = schema.ContentHash(block.ID)
	build := func(_ context.Context, selections []shard.Selection) (parts []shard.Part, release func(), err error) {
		for _, partition := range partitions {
			if slices.Contains(selections[0].SavedPartitions, partition) {
				continue
			}
			insert := part.Insert{
				BlockID: block.ID, ContentHash: block.ContentHash, RowCount: rowsPerShare, AttemptIDSum: rand.Uint64() | 1, PartitionCount: block.PartitionCount,
				TableVersion: selections[0].TableVersion,
			}
			identity := part.Identity{Table: table, Shard: s.group.Shard, PartitionID: partition, Partition: partition, Inserts: []part.Insert{insert}}
			data, err := part.Build(nil, identity, generateRows(batch))
			if err != nil {
				return nil, nil, err
			}
			parts = append(parts, shard.Part{PartitionID: partition, RowCount: rowsPerShare, AttemptIDSum: insert.AttemptIDSum, Blocks: []int{0}, Data: data})
		}
		return parts, nil, nil
	}
	return s.Client.Insert(ctx, shard.InsertRequest{Table: table, Shard: s.group.Shard, Blocks: []shard.Block{block}, Build: build})[0]
}

// Insert saves each of batches, and returns how many of them were duplicates.
func (s *Shard) Insert(batches ...int) (duplicateCount int) {
	s.t.Helper()
	for _, batch := range batches {
		s.WaitUntil(fmt.Sprint("batch ", batch, " is saved"), func(ctx context.Context) error {
			outcome := s.TryInsert(ctx, batch)
			if outcome.Duplicate {
				duplicateCount++
			}
			return outcome.Err
		})
	}
	return duplicateCount
}

// ListShares returns the set of all shares of batches.
func ListShares(batches ...int) map[Share]bool {
	shares := map[Share]bool{}
	for _, batch := range batches {
		for _, partition := range Partitions {
			shares[Share{batch, partition}] = true
		}
	}
	return shares
}

// ReadShares returns the shares that a replica serves. It fails the test unless each has exactly its rows.
func (s *Shard) ReadShares(r *Replica) map[Share]bool {
	s.t.Helper()
	var snapshot *part.Snapshot
	s.WaitUntil(r.Name+" answers a read", func(ctx context.Context) (err error) {
		snapshot, err = r.Host.OpenSnapshot(ctx, Table.UUID, part.ReadOptions{})
		return err
	})
	defer snapshot.Release()
	require.NoError(s.t, snapshot.WaitUntilDurable(s.t.Context()))
	reader, actual := part.NewReader(Table, nil), map[Share][]uint64{}
	for _, partition := range snapshot.Partitions {
		for _, file := range partition.Files {
			batches, err := parttest.ReadColumn(reader, file, Table.Columns[0])
			require.NoError(s.t, err)
			values, err := parttest.ReadColumn(reader, file, Table.Columns[1])
			require.NoError(s.t, err)
			for row, batch := range column.GetValues[uint64](batches) {
				share := Share{int(batch), partition.ID}
				actual[share] = append(actual[share], column.GetValues[uint64](values)[row])
			}
		}
	}
	shares := map[Share]bool{}
	for share, values := range actual {
		if shares[share] = true; !slices.Equal(values, column.GetValues[uint64](generateRows(share.Batch).Vectors[1])) {
			s.t.Fatalf("%s serves %d rows of %+v, expected its %d rows", r.Name, len(values), share, rowsPerShare)
		}
	}
	return shares
}

// Verify requires that each running replica gets in sync and serves exactly expected.
func (s *Shard) Verify(expected map[Share]bool) {
	s.t.Helper()
	s.Sync()
	for _, r := range s.Replicas {
		if r.Host == nil {
			continue
		}
		if actual := s.ReadShares(r); !maps.Equal(actual, expected) {
			s.t.Fatalf("%s serves %v, expected %v", r.Name, actual, expected)
		}
	}
}
