package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// A reader starts only on a log that equals, below the start of its gap, the log from which the earlier offsets came. An offset and the
// leader epoch of the record before it identify that prefix (KIP-320). Each fetch names the epoch of the leader that has
// passed the check, so no later truncation goes unchecked.

// position is an offset with the tag of the record before it, or no tag if that is unknown.
type position struct {
	offset uint64
	tag    uint32
}

// checkPosition returns a *pauseError unless the log of the present leader continues the offsets before r.gap.
func (r *partitionReader) checkPosition(ctx context.Context) error {
	known, offset := r.positions.get(r.partition.topic), r.gap.From
	truncation, isTruncated := known.Truncations[r.partition.partition]
	anchor := known.Anchors[r.partition.partition]
	switch {
	case offset == 0:
		return nil
	case isTruncated && truncation.Offset == offset:
		_, _, _ = r.readLogBounds(ctx) // Only for the lag.
		return r.newTruncationError(truncation.EndOffset)
	case anchor.Offset == offset:
		return r.checkEpoch(ctx, position{offset, anchor.Tag})
	case r.stored.tag != 0:
		return r.checkEpoch(ctx, r.stored)
	case !r.positions.canStore():
		return nil
	case !r.isSkipped && offset != r.start.offset && r.partition.leaderEpoch > 0: // Only an election truncates a log.
		return r.newUnknownEpochError()
	case !r.isSkipped && offset == r.start.offset && r.start.tag != 0:
		if err := r.checkEpoch(ctx, r.start); err != nil {
			return err
		}
	}
	return r.anchorPosition(ctx)
}

// checkEpoch compares expected, which is at or after the start of the gap, with the log of the present leader.
func (r *partitionReader) checkEpoch(ctx context.Context, expected position) error {
	expectedEpoch := convertTagToEpoch(expected.tag)
	if expectedEpoch == r.partition.leaderEpoch {
		return nil
	}
	end, err := r.brokers.findEpochEnd(ctx, r.partition, expectedEpoch)
	switch {
	case err != nil:
		return err
	case end.tag == 0: // The broker has no record of the epoch's end, so only the batch itself can tell.
		if tag, err := r.fetchTag(ctx, expected.offset-1); tag == expected.tag || err != nil && !errors.Is(err, kerr.OffsetOutOfRange) {
			return err
		}
		return r.newUnknownEpochError()
	case end.tag < expected.tag: // The log has no record of expectedEpoch (KIP-279), so it diverges at the last offset or earlier.
		return r.pauseAtTruncation(ctx, min(end.offset, expected.offset-1))
	case end.offset < expected.offset:
		return r.pauseAtTruncation(ctx, end.offset)
	}
	return nil
}

// fetchTag returns the tag of the first batch at or after offset, or 0 if there is none.
func (r *partitionReader) fetchTag(ctx context.Context, offset uint64) (uint32, error) {
	fetched, err := r.brokers.fetchRange(ctx, r.partition, schema.OffsetRange{From: offset, To: offset + 1}, 1, 1)
	if err != nil {
		return 0, err
	}
	return fetched.tag, nil
}

// anchorPosition takes the present log for the one that the start of the gap refers to, and records its epoch there.
func (r *partitionReader) anchorPosition(ctx context.Context) error {
	nextTag, err := r.fetchTag(ctx, r.gap.From)
	if errors.Is(err, kerr.OffsetOutOfRange) {
		return r.explainMissingOffset(ctx, r.isSkipped)
	} else if err != nil {
		return err
	}
	// The epoch of a record survives an election. That of a leader without records does not, so it serves only an empty log.
	tag, err := r.fetchTag(ctx, r.gap.From-1)
	if err != nil && !errors.Is(err, kerr.OffsetOutOfRange) {
		return err
	}
	anchor := ddl.KafkaAnchor{Offset: r.gap.From, Tag: cmp.Or(tag, nextTag, convertEpochToTag(r.partition.leaderEpoch))}
	r.positions.add(r.partition.topic, ddl.KafkaPositions{Anchors: map[int32]ddl.KafkaAnchor{r.partition.partition: anchor}})
	return nil
}

// explainMissingOffset follows a fetch that was out of range. With awaitsOffset, an operator has named an offset that the log has not had yet.
func (r *partitionReader) explainMissingOffset(ctx context.Context, awaitsOffset bool) error {
	switch start, end, err := r.readLogBounds(ctx); {
	case err != nil:
		return err
	case r.gap.From < start:
		start = min(start, r.gap.To)
		return &pauseError{
			cause:  fmt.Sprintf("Kafka has deleted the offsets %d to %d before they were stored", r.gap.From, start-1),
			action: fmt.Sprintf("To give them up, run %s.", r.formatSkip(start)),
		}
	case awaitsOffset:
		return &pauseError{
			cause:  fmt.Sprintf("SKIP STREAM has given up the offsets below %d, and the log ends at %d", r.gap.From, end),
			action: "It continues once the log has that offset. Messages that take the offsets before it are not read.",
		}
	default: // The start of a log never falls, so the offset was beyond its end, even if the log has grown since.
		return r.pauseAtTruncation(ctx, min(end, r.gap.From-1))
	}
}

func (r *partitionReader) pauseAtTruncation(ctx context.Context, endOffset uint64) error {
	truncation := ddl.KafkaTruncation{Offset: r.gap.From, EndOffset: endOffset}
	r.positions.add(r.partition.topic, ddl.KafkaPositions{Truncations: map[int32]ddl.KafkaTruncation{r.partition.partition: truncation}})
	_, _, _ = r.readLogBounds(ctx) // Only for the lag.
	return r.newTruncationError(endOffset)
}

func (r *partitionReader) newTruncationError(endOffset uint64) error {
	lost := fmt.Sprintf("the stored offsets %d to %d", endOffset, max(r.gap.From, r.stored.offset)-1)
	if r.gap.From == r.start.offset || r.isSkipped {
		lost = fmt.Sprintf("the offsets %d to %d, after which the view begins to read,", endOffset, r.gap.From-1)
	}
	return &pauseError{
		cause: fmt.Sprintf("Kafka has truncated its log: %s are gone, and other messages can take them or earlier ones", lost),
		action: fmt.Sprintf("Produce those other messages again, or insert them. Then run %s, which continues once the log has that offset.",
			r.formatSkip(r.gap.From)),
	}
}

func (r *partitionReader) newUnknownEpochError() error {
	return &pauseError{
		cause: fmt.Sprintf("the leader epoch of offset %d is unknown, so an unclean election can have replaced the messages before it", r.gap.From-1),
		action: fmt.Sprintf("If Kafka has had one, produce the messages that have taken those offsets again. Then run %s.",
			r.formatSkip(r.gap.From)),
	}
}
