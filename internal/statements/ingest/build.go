package ingest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// commitTimeout bounds the save of a batch, failovers included. It grows with the size of the batch.
	commitTimeout        = 14 * time.Second
	commitTimeoutPerByte = 100 * time.Nanosecond
)

var partBuffers = sync.Pool{New: func() any { return new([]byte) }}

// saveBatch saves requests, which have the same queueKey, and sets their outcomes.
func (s *Service) saveBatch(requests []*commitRequest) {
	first := requests[0]
	time.Sleep(s.getMergeDelay(first))
	blocks := make([]shard.Block, len(requests))
	timeout := commitTimeout
	for index, request := range requests {
		blocks[index] = request.getBlock()
		timeout += time.Duration(request.sizeBytes) * commitTimeoutPerByte
	}
	// No client's disconnection may cancel the inserts of the others.
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	outcomes := s.config.Shards.Insert(ctx, shard.InsertRequest{
		Table: first.table, Shard: first.shard, Blocks: blocks,
		IsVersionExact: slices.ContainsFunc(requests, func(request *commitRequest) bool { return request.isForwarded }),
		Build: func(ctx context.Context, selections []shard.Selection) (parts []shard.Part, release func(), err error) {
			slotCount := getCPUSlotCount(first.priority)
			if err := first.lane.cpu.acquire(ctx, first.deadline, slotCount); err != nil {
				return nil, nil, refuseForOverload("no CPU slot became free within %v", timeout)
			}
			defer first.lane.cpu.add(-slotCount)
			cores.Run(first.lane.getCPUPriority(first.priority), func() { parts, release, err = buildParts(requests, selections) })
			return parts, release, err
		},
	})
	var remaining []*commitRequest
	for index, request := range requests {
		request.outcome = outcome{isDuplicate: outcomes[index].Duplicate, err: outcomes[index].Err}
		if !request.isForwarded && errcode.Is(request.err, shard.VersionPassed) {
			remaining = append(remaining, request)
		}
	}
	if len(remaining) > 0 {
		s.saveBatch(remaining)
	}
}

// partSource is the rows of one part, grouped by insert.
type partSource struct {
	identity part.Identity
	blocks   []*column.Block
	result   shard.Part
}

// buildParts builds one part for each partition of the selected rows.
func buildParts(requests []*commitRequest, selections []shard.Selection) ([]shard.Part, func(), error) {
	sources := map[string]*partSource{}
	for _, selection := range selections {
		request := requests[selection.Block]
		block := request.getBlock()
		for _, partition := range selectPartitions(request.partitions, selection) {
			source := sources[partition.id]
			if source == nil {
				source = &partSource{identity: makeIdentity(request.table, request.shard, partition), result: shard.Part{PartitionID: partition.id}}
				sources[partition.id] = source
			}
			insert := makePartInsert(block, selection, uint64(partition.countRows()))
			source.identity.Inserts = append(source.identity.Inserts, insert)
			source.blocks = append(source.blocks, partition.blocks...)
			source.result.Blocks = append(source.result.Blocks, selection.Block)
			source.result.RowCount += insert.RowCount
			source.result.AttemptIDSum += insert.AttemptIDSum
		}
	}
	parts := make([]shard.Part, 0, len(sources))
	var buffers []*[]byte
	release := func() {
		for _, buffer := range buffers {
			partBuffers.Put(buffer)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(sources)) {
		source := sources[id]
		buffer := partBuffers.Get().(*[]byte)
		var err error
		if *buffer, err = part.Build((*buffer)[:0], source.identity, source.blocks...); err != nil {
			release()
			return nil, nil, err
		}
		source.result.Data = *buffer
		parts, buffers = append(parts, source.result), append(buffers, buffer)
	}
	builtParts.Add(float64(len(parts)))
	return parts, release, nil
}

// selectPartitions returns the partitions that selection asks for. A repeat of an insert writes only those that
// the shard lacks. Records of format version 1 do not let the leader tell that a default such as now() has moved its
// rows, which would then be doubled.
func selectPartitions(partitions []*partitionRows, selection shard.Selection) []*partitionRows {
	if selection.SavedPartitions == nil {
		return partitions
	}
	unsaved := slices.DeleteFunc(slices.Clone(partitions), func(partition *partitionRows) bool {
		return slices.Contains(selection.SavedPartitions, partition.id)
	})
	if len(unsaved)+len(selection.SavedPartitions) != len(partitions) {
		return nil
	}
	return unsaved
}

func comparePartitionID(partition *partitionRows, id string) int {
	return strings.Compare(partition.id, id)
}

func makeIdentity(table *schema.Table, shardNumber int, partition *partitionRows) part.Identity {
	return part.Identity{Table: table, Shard: shardNumber, PartitionID: partition.id, Partition: partition.text}
}

func (r *commitRequest) getBlock() shard.Block {
	partitionIDs := make([]string, len(r.partitions))
	for index, partition := range r.partitions {
		partitionIDs[index] = partition.id
	}
	return shard.Block{ID: r.blockID, BlockIdentity: manifest.BlockIdentity{
		ContentHash: r.contentHash, PartitionCount: uint32(len(r.partitions)), PartitionSetHash: manifest.HashPartitionSet(partitionIDs),
	}}
}

// makePartInsert draws a new attempt ID, so that the parts of two attempts are never confused.
func makePartInsert(block shard.Block, selection shard.Selection, rowCount uint64) part.Insert {
	return part.Insert{
		BlockID: block.ID, ContentHash: block.ContentHash, PartitionCount: block.PartitionCount, PartitionSetHash: block.PartitionSetHash,
		RowCount: rowCount, AttemptIDSum: max(rand.Uint64(), 1), Generation: selection.Generation, TableVersion: selection.TableVersion,
	}
}
