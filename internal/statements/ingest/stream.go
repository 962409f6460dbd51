package ingest

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// handoverTimeout is how long a batch waits for the end of a move, which normally takes two catalog entries.
	handoverTimeout = 5 * time.Second
	// The pause before the next attempt of such a batch doubles within these limits.
	minHandoverPause = 5 * time.Millisecond
	maxHandoverPause = 200 * time.Millisecond
)

// StreamReader is the part of *shard.Client that reads streams.
type StreamReader interface {
	ReadStreamsOfShards(ctx context.Context, tableUUID string, shards []int, selector stream.Selector) (map[int]*stream.Snapshot, error)
}

// ReadStreams returns what a consumer that serves one shard of table has to send, with every batch that was acknowledged before the call.
func (s *Service) ReadStreams(ctx context.Context, table *schema.Table, shardNumber int) (*stream.View, error) {
	snapshots, err := s.config.Streams.ReadStreamsOfShards(ctx, table.UUID, []int{shardNumber}, stream.Selector{})
	if err != nil {
		return nil, err
	}
	return stream.NewView(table, shardNumber, snapshots[shardNumber]), nil
}

func (s *Service) checkStreamOptions(options Options) error {
	switch {
	case options.Stream == schema.StreamRange{}:
		return nil
	case options.Stream.IsZero():
		return errcode.New(errcode.BadArguments, "insert_stream_from and insert_stream_to need insert_stream, the name of the stream")
	case options.Token != "" || options.ShardID != 0:
		return errcode.New(errcode.BadArguments, "the offsets of insert_stream identify an insert and select its shard: remove insert_deduplication_token and insert_shard_id")
	}
	if err := s.config.FormatVersion.Get().Require(clusterformat.Version4, "insert_stream"); err != nil {
		return err
	}
	return stream.CheckRange(options.Stream)
}

func (i *Insert) makeStreamIdentity() insertid.Identity {
	return i.bindStream(insertid.Identity{ContentHash: i.hasher.SumValues(0).JoinInputHash(schema.ContentHash{})})
}

// bindStream returns target with the offsets of the insert.
func (i *Insert) bindStream(target insertid.Identity) insertid.Identity {
	target.BlockID, target.Stream, target.SourceEndOffset = stream.MakeBlockID(i.options.Stream), i.options.Stream, i.options.SourceEndOffset
	// 81409328 lacks insert_stream_start, so a producer can pass it only after finalization.
	target.FollowsStart = i.options.FollowsStart && i.service.config.FormatVersion.Get() >= clusterformat.Version5
	return target
}

// saveStreamBatch follows a change of the columns, a move of the stream, and a concurrent batch that has not been decided or is the first.
func (i *Insert) saveStreamBatch(ctx context.Context, target insertid.Identity) outcome {
	if i.options.MustBeEmpty && i.result.RowCount > 0 { // A client that always sets it could lose the body of a retry unnoticed.
		return outcome{err: errcode.New(errcode.BadArguments, "insert_stream_is_empty is 1, but the batch has %d rows", i.result.RowCount)}
	}
	deadline := time.Now().Add(handoverTimeout)
	for pause := minHandoverPause; ; pause = min(2*pause, maxHandoverPause) {
		i.admission.releaseCPU()
		result := i.writeRows(ctx, i.makeRequest(target))
		switch code := errcode.Get(result.err); {
		case code == stream.OverlapCode || code == stream.ConflictCode:
			return outcome{err: i.extendOverlap(ctx, result.err)}
		case code != stream.MovingCode: // Which is shard.VersionPassed too.
			return result
		case time.Now().After(deadline) || !wait.Sleep(ctx, pause):
			return outcome{err: errcode.New(errcode.TableIsReadOnly, "%w; retry the insert", result.err)}
		}
		table, err := i.resolveAgain(ctx, result.err)
		if err == nil && table.Version > i.table.Version {
			err = i.adoptDefinition(table)
		}
		if err != nil {
			return outcome{err: err}
		}
	}
}

// extendOverlap returns refusal with the first unconsumed offset of the whole stream, because a shard knows only its own segment.
// If another shard does not answer, or one has to compare the offsets with its voided rows, the producer learns that offset in two steps.
func (i *Insert) extendOverlap(ctx context.Context, refusal error) error {
	offsets, catalog := i.options.Stream, i.table.GetStreamCatalog()
	placement := stream.GetPlacement(catalog, offsets.Name)
	if placement.GetOpenSegment().From <= offsets.From {
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	snapshots, err := i.service.config.Streams.ReadStreamsOfShards(ctx, i.table.UUID, placement.ListShards(), stream.Selector{Names: []string{offsets.Name}})
	if err != nil {
		return refusal
	}
	for _, snapshot := range snapshots {
		if snapshot != nil && snapshot.HasVoid {
			return refusal
		}
	}
	progress := stream.GetProgress(catalog, offsets.Name, snapshots)
	extended := manifest.RangeRefusal{Cause: manifest.OverlappingRange, Gap: progress.FindGap(offsets.From)}
	if extended.Gap.From <= offsets.From && slices.Contains(progress.PartialBatches, extended.Gap) {
		extended.Cause = manifest.PartialRange
	} else if errcode.Is(refusal, stream.ConflictCode) {
		extended.Cause = manifest.ConflictingRange
	}
	return stream.NewRefusalError(i.table, offsets, extended)
}
