package stream

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The codes of the refusals of a batch, besides errcode.TableIsReadOnly for a pause.
const (
	// OverlapCode and ConflictCode end a batch. Their messages have next_offset, and gap_end unless the gap is open.
	// That of a manifest.PartialRange has batch_from and batch_to instead.
	OverlapCode  = errcode.DuplicateDataPart
	ConflictCode = errcode.IncorrectData
	// MovingCode asks the writer for another attempt, with the newest catalog.
	MovingCode = errcode.MetadataMismatch
)

// RefusalError is the error for a manifest.RefusedRange.
type RefusalError struct {
	Refusal manifest.RangeRefusal
	cause   error
}

func (e *RefusalError) Error() string { return e.cause.Error() }

func (e *RefusalError) Unwrap() error { return e.cause }

// NewRefusalError explains why the batch with offsets was not written.
func NewRefusalError(table *schema.Table, offsets schema.StreamRange, refusal manifest.RangeRefusal) error {
	code, reason := MovingCode, "a concurrent batch has some of them, or the shard's leader lacks the newest catalog, or is searching for voided batches"
	switch refusal.Cause {
	case manifest.OverlappingRange, manifest.SupersededRange:
		code, reason = OverlapCode, "some are consumed already, or follow a move of the stream; "+describeGap(refusal.Gap)
	case manifest.ConflictingRange:
		code, reason = ConflictCode, "they are consumed already, by a batch with other values or columns; "+describeGap(refusal.Gap)
	case manifest.PartialRange:
		code, reason = ConflictCode, fmt.Sprintf("a recovery has found only some partitions of the batch with batch_from=%d and batch_to=%d. "+
			"Send exactly that batch again, with the same values, or give up its absent rows with `ALTER TABLE %s SKIP STREAM 'name' TO OFFSET %[2]d`",
			refusal.Gap.From, refusal.Gap.To, table.GetQualifiedName())
	case manifest.MisplacedRange, manifest.ReleasedRange:
		reason = "the stream is moving to another shard"
	case manifest.PrematureRange:
		reason = "the stream has no offsets, and they follow its start, which is insert_stream_start or 0. " +
			"Send the batch that begins there first, or set insert_stream_start to the offset at which the stream begins, or run SKIP STREAM to that offset"
	case manifest.PausedRange:
		code, reason = errcode.TableIsReadOnly, DescribePause(refusal.Pause, table)
	case manifest.TooManyStreams:
		code, reason = errcode.BadArguments, fmt.Sprintf("its shard has the limit of %d streams", MaxStreamCount)
	case manifest.TooManyGaps:
		code, reason = errcode.BadArguments, fmt.Sprintf("the stream has the limit of %d gaps; begin each batch where the previous one has ended, "+
			"also if the source has no record there", MaxRangeCount-1)
	}
	return &RefusalError{Refusal: refusal, cause: errcode.New(code, "%s were not stored: %s", offsets, reason)}
}

// NewLostRowsError is the error for a manifest.RefusedRange with HasLostRows. Its code differs from OverlapCode, at which a producer continues.
func NewLostRowsError(offsets schema.StreamRange, refusal manifest.RangeRefusal) error {
	if lost := refusal.Lost; !lost.IsEmpty() {
		return errcode.New(errcode.BadArguments, "%s were not stored: some are consumed, but a forced restore has given up rows between lost_from=%d and lost_to=%d: "+
			"send the rows of that range that the table lacks with an insert_deduplication_token, and then %s", offsets, lost.From, lost.To, describeGap(refusal.Gap))
	}
	return errcode.New(errcode.BadArguments, "%s are consumed, but a forced restore has given up rows of this batch, and nothing was stored now: "+
		"send the rows that the table lacks with an insert_deduplication_token, and then %s", offsets, describeGap(refusal.Gap))
}

func describeGap(gap schema.OffsetRange) string {
	if gap.To == Unbounded || gap.IsEmpty() {
		return fmt.Sprintf("resume at next_offset=%d", gap.From)
	}
	return fmt.Sprintf("resume at next_offset=%d, and end that batch at or before gap_end=%d", gap.From, gap.To)
}

// ExplainPause says why the streams of a table are paused, and what to run.
func ExplainPause(cause manifest.PauseCause, tableName string) (description, action string) {
	const prefix = "the streams are paused, because "
	action = fmt.Sprintf("Producers would send the gaps of system.streams again, also those of removed rows. Close such gaps with "+
		"`ALTER TABLE %[1]s SKIP STREAM 'name' TO OFFSET n`, and then run `ALTER TABLE %[1]s RESUME STREAMS`.", tableName)
	switch cause {
	case manifest.MissedRemoval:
		return prefix + "a forced restore had missed a drop, a detach or a change of the TTL", action
	case manifest.RebuiltFromParts:
		return prefix + "--from-parts has found only the offsets of rows that still exist", action
	}
	return prefix + "--abandon-ddl can have given up the move of a stream", fmt.Sprintf("Run `ALTER TABLE %s RESUME STREAMS`, which compares the catalog with every shard.", tableName)
}

// DescribePause is ExplainPause as one text, which is empty for manifest.NotPaused.
func DescribePause(cause manifest.PauseCause, table *schema.Table) string {
	if cause == manifest.NotPaused {
		return ""
	}
	description, action := ExplainPause(cause, table.GetQualifiedName())
	return description + ". " + action
}
