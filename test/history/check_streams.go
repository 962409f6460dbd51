package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// checkStreams returns the violations of the promises about streams.
func checkStreams(history *History) (violations []Violation) {
	report := func(promise Promise, format string, arguments ...any) {
		violations = append(violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
	var answers [streamCount][]StreamAnswer
	for _, answer := range history.StreamAnswers {
		answers[answer.Stream] = append(answers[answer.Stream], answer)
		isOverlap := answer.Code == errcode.DuplicateDataPart && answer.Sent != OffsetRange{} ||
			isVoidedBatchRefusal(history, answer) ||
			answer.IsInPartialBatch && slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool { return fault.Kind != NoLoss && fault.Start < answer.End })
		if answer.Code != 0 && answer.Code != errcode.NetworkError && !answer.HasRetryableStatus && !isOverlap {
			report(ErrorsAreRetryable, "offsets %v of stream %d: %s", answer.Sent, answer.Stream, answer.Operation)
		}
	}
	finalAbsentCounts := map[uint64]int{}
	for _, read := range history.StreamReads {
		if read.Outcome != Succeeded {
			continue
		}
		if read.Repeated != nil || read.Wrong != nil {
			report(OffsetIsStoredOnce, "stream %d has the repeated offsets %v and the wrong ones %v: %s", read.Stream, read.Repeated, read.Wrong, read.Operation)
		}
		if offset, isFound := findUnsentRecord(read, answers[read.Stream]); isFound {
			report(RefusedIsAbsent, "every batch with offset %d of stream %d was refused: %s", offset, read.Stream, read.Operation)
		}
		absent, answer := listLostOffsets(history, read, answers[read.Stream])
		if read.IsFinal {
			finalAbsentCounts[read.Stream] = max(finalAbsentCounts[read.Stream], len(absent))
		}
		if absent != nil && countVoidedRows(history, streamTableName, read.End) == 0 {
			report(ConsumedIsPresent, "stream %d lacks the offsets %v: %s; the answer that declared %v consumed: %s",
				read.Stream, absent[:min(len(absent), 20)], read.Operation, answer.Consumed, answer.Operation)
		}
	}
	absentCount := 0
	for stream, streamAnswers := range answers {
		absentCount += finalAbsentCounts[uint64(stream)]
		if read, batch, isFound := findOutdatedResume(history, streamAnswers); isFound {
			report(ConsumedIsPresent, "stream %d has the end_offset %d: %s; the saved batch %v: %s", stream, read.EndOffset, read.Operation, batch.Sent, batch.Operation)
		}
	}
	if voidedCount := countVoidedRows(history, streamTableName, endOfTime); voidedCount > 0 && absentCount > voidedCount {
		report(ReportIsTrue, "the streams lack %d records, and %d were voided", absentCount, voidedCount)
	}
	return violations
}

// isVoidedBatchRefusal reports whether refusal answers the repeat of a batch that can have been saved, and have lost rows to a void.
func isVoidedBatchRefusal(history *History, refusal StreamAnswer) bool {
	return refusal.Code == errcode.BadArguments && refusal.Consumed != OffsetRange{} && countVoidedRows(history, streamTableName, refusal.End) > 0 &&
		slices.ContainsFunc(history.StreamAnswers, func(earlier StreamAnswer) bool {
			return earlier.Stream == refusal.Stream && earlier.Sent == refusal.Sent && earlier.Outcome != Refused && earlier.Start < refusal.End
		})
}

// countVoidedRows returns the rows of a table that an operator can have given up before end. The offsets of a stream stay consumed.
func countVoidedRows(history *History, tableName string, end time.Duration) (count int) {
	for _, fault := range history.DataLossFaults {
		for _, restore := range fault.Restores {
			if fault.Start < end && strings.HasSuffix(restore.Table, "."+tableName) {
				count += int(restore.Actual.VoidedRowCount)
			}
		}
	}
	return count
}

// mayBeUndone reports whether a forced restore before the end of later can have given up what earlier had seen.
func mayBeUndone(history *History, earlier, later Operation) bool {
	return slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool {
		return fault.Kind != NoLoss && earlier.End > fault.Start && earlier.Start < fault.DamageTime && later.End > fault.DamageTime ||
			fault.Kind == FromParts && earlier.Start < fault.DamageTime && later.End > fault.DamageTime
	})
}

// listLostOffsets returns the records that read lacks, although an earlier answer, of which it returns one, had declared them
// consumed. A final read follows a pass that has sent what forced restores have given up.
func listLostOffsets(history *History, read StreamRead, answers []StreamAnswer) (lost []uint64, evidence StreamAnswer) {
	for _, answer := range answers {
		consumed := answer.Consumed
		if consumed.To <= read.FirstOffset || answer.End >= read.Start || !read.IsFinal && mayBeUndone(history, answer.Operation, read.Operation) {
			continue
		}
		start, _ := slices.BinarySearch(read.Absent, consumed.From)
		end, _ := slices.BinarySearch(read.Absent, consumed.To)
		absent := slices.Clone(read.Absent[start:max(start, end)])
		for offset := max(read.EndOffset, consumed.From); offset < consumed.To; offset++ {
			if hasRecord(offset) {
				absent = append(absent, offset)
			}
		}
		if len(absent) > 0 {
			lost, evidence = append(lost, absent...), answer
		}
	}
	slices.Sort(lost)
	return slices.Compact(lost), evidence
}

// findUnsentRecord returns an offset that read has, although no batch that can have been saved by then had it.
func findUnsentRecord(read StreamRead, answers []StreamAnswer) (offset uint64, isFound bool) {
	isExplained := make([]bool, read.EndOffset-read.FirstOffset)
	for _, answer := range answers {
		for offset := max(answer.Sent.From, read.FirstOffset); offset < min(answer.Sent.To, read.EndOffset) && answer.Outcome != Refused && answer.Start < read.End; offset++ {
			isExplained[offset-read.FirstOffset] = true
		}
	}
	for index, isSent := range isExplained {
		offset := read.FirstOffset + uint64(index)
		if _, isAbsent := slices.BinarySearch(read.Absent, offset); !isSent && hasRecord(offset) && !isAbsent {
			return offset, true
		}
	}
	return 0, false
}

// findOutdatedResume returns a read of system.streams that lacks an earlier saved batch.
func findOutdatedResume(history *History, answers []StreamAnswer) (read, batch StreamAnswer, isFound bool) {
	for _, read := range answers {
		if read.Sent != (OffsetRange{}) || read.Outcome != Succeeded {
			continue
		}
		for _, batch := range answers {
			if batch.Outcome == Succeeded && batch.Sent.To > read.EndOffset && batch.End < read.Start && !mayBeUndone(history, batch.Operation, read.Operation) {
				return read, batch, true
			}
		}
	}
	return read, batch, false
}
