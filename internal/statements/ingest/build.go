package ingest

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/bufferstack"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A part of up to maxSharedBufferRows follows the previous one in its buffer, until that has sharedBufferBytes. A buffer
// from the pool can have megabytes, and a batch of late rows has thousands of parts.
const maxSharedBufferRows, sharedBufferBytes = 1000, 1 << 20

// minInlinePartCount keeps inline parts out of the partitions of ordinary inserts, whose wide merges one such source would slow down.
const minInlinePartCount = 16

// minPrefixedSourceBytes is the size of the values from which a part is sent during its build. A shorter build would end before the
// replica has accepted the prefix.
const minPrefixedSourceBytes = 6 << 20

var partBuffers = bufferstack.Stack[[]byte]{IdleTimeout: 5 * time.Second}

// partSource is the rows of one part, grouped by insert.
type partSource struct {
	identity part.Identity
	blocks   []*column.Block
	result   shard.Part
}

func (s *partSource) countBytes() (sizeBytes int) {
	for _, block := range s.blocks {
		sizeBytes += block.SizeBytes()
	}
	return sizeBytes
}

// buildParts builds one part for each partition of the selected rows. ctx is that of shard.InsertRequest.Build.
func (s *Service) buildParts(ctx context.Context, requests []*commitRequest, selections []shard.Selection) ([]shard.Part, func(), error) {
	sources := map[string]*partSource{}
	for _, selection := range selections {
		request := requests[selection.Block]
		block := request.GetBlock()
		for _, partition := range selectPartitions(request.partitions, selection) {
			source := sources[partition.id]
			if source == nil {
				source = &partSource{identity: makeIdentity(request.Table, request.Shard, partition), result: shard.Part{PartitionID: partition.id}}
				sources[partition.id] = source
			}
			insert := request.makePartInsert(block, selection, uint64(partition.countRows()))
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
	builder := part.AcquireBuilder() // It is not reused after a failure, which can be a panic.
	builder.AllowsInline = len(sources) >= minInlinePartCount && s.config.FormatVersion.Get() >= clusterformat.Version4
	for _, id := range slices.Sorted(maps.Keys(sources)) {
		source, start := sources[id], 0
		if len(parts) == 0 && source.countBytes() >= minPrefixedSourceBytes && s.config.FormatVersion.Get() >= clusterformat.Version5 {
			builder.SetPrefixReporter(shard.GetPrefixReporter(ctx))
		}
		if last := len(buffers) - 1; last >= 0 && source.result.RowCount <= maxSharedBufferRows && len(*buffers[last]) < sharedBufferBytes {
			start = len(*buffers[last])
		} else {
			buffers = append(buffers, partBuffers.Get())
		}
		buffer := buffers[len(buffers)-1]
		var data []byte
		if err := errcode.CatchPanic("the build of a part", func() (err error) {
			data, err = builder.Build((*buffer)[:start], source.identity, part.CompressionAuto, source.blocks...)
			return err
		}); err != nil {
			return nil, nil, err // The buffers are not reused, because a transfer can still read a prefix.
		}
		*buffer, source.result.Data = data, data[start:]
		parts = append(parts, source.result)
	}
	builder.Release()
	builtParts.Add(float64(len(parts)))
	return parts, release, nil
}

// selectPartitions returns the partitions that selection asks for. A repeat of an insert writes only those that the shard lacks.
func selectPartitions(partitions []*partitionRows, selection shard.Selection) []*partitionRows {
	if selection.SavedPartitions == nil && selection.ExpiredPartitions == nil {
		return partitions
	}
	return slices.DeleteFunc(slices.Clone(partitions), func(partition *partitionRows) bool {
		return slices.Contains(selection.SavedPartitions, partition.id) || slices.Contains(selection.ExpiredPartitions, partition.id)
	})
}

func comparePartitionID(partition *partitionRows, id string) int {
	return strings.Compare(partition.id, id)
}

func makeIdentity(table *schema.Table, shardNumber int, partition *partitionRows) part.Identity {
	return part.Identity{Table: table, Shard: shardNumber, PartitionID: partition.id, Partition: partition.text}
}

// makePartInsert draws a new attempt ID, so that the parts of two attempts are never confused.
func (r *commitRequest) makePartInsert(block shard.Block, selection shard.Selection, rowCount uint64) part.Insert {
	block.Keys.OriginID = selection.OriginID
	return part.Insert{
		BlockID: block.ID, ContentHash: block.ContentHash, HasAlias: block.HasAlias, Keys: block.Keys, Stream: block.Stream,
		PartitionCount: block.PartitionCount, PartitionSetHash: block.PartitionSetHash, HasAssignmentHash: block.HasAssignmentHash,
		RowCount: rowCount, AttemptIDSum: max(rand.Uint64(), 1), Generation: selection.Generation, TableVersion: selection.TableVersion,
		ClockSeconds: selection.ClockSeconds, ReservedIndex: selection.ReservedIndex, IsCounted: r.isCounted,
	}
}
