package history

import (
	"fmt"
	"slices"
	"strings"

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
	var voidedOffsets [streamCount][]uint64 // Of all reads, because a record that returns has also been given up.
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
		if areVoided(history, describeLostRecords(answers[read.Stream], read.Stream, absent), read.End, streamTableName) {
			voidedOffsets[read.Stream] = append(voidedOffsets[read.Stream], absent...)
		} else {
			report(ConsumedIsPresent, "stream %d lacks the offsets %v: %s; the answer that declared %v consumed: %s",
				read.Stream, absent[:min(len(absent), 20)], read.Operation, answer.Consumed, answer.Operation)
		}
	}
	var losses []rowLoss
	for stream, streamAnswers := range answers {
		slices.Sort(voidedOffsets[stream])
		losses = append(losses, describeLostRecords(streamAnswers, uint64(stream), slices.Compact(voidedOffsets[stream]))...)
		if read, batch, isFound := findOutdatedResume(history, streamAnswers); isFound {
			report(ConsumedIsPresent, "stream %d has the end_offset %d: %s; the saved batch %v: %s", stream, read.EndOffset, read.Operation, batch.Sent, batch.Operation)
		}
	}
	if !areVoided(history, losses, endOfTime, streamTableName) {
		report(ReportIsTrue, "the reads of all streams together lack %d records, which is more than was voided", len(losses))
	}
	return violations
}

// describeLostRecords returns a loss for the record of stream at each of offsets.
func describeLostRecords(answers []StreamAnswer, stream uint64, offsets []uint64) (losses []rowLoss) {
	for _, offset := range offsets {
		loss := rowLoss{rowCount: 1, partition: new(uint32(offset % streamPartitionCount))}
		for _, answer := range answers {
			if answer.Stream == stream && answer.Sent.From <= offset && offset < answer.Sent.To {
				loss.attempts = append(loss.attempts, answer.Operation)
			}
		}
		losses = append(losses, loss)
	}
	return losses
}

// isVoidedBatchRefusal reports whether refusal answers offsets of a batch that can have been saved, and have lost rows to a void.
func isVoidedBatchRefusal(history *History, refusal StreamAnswer) bool {
	return refusal.Code == errcode.BadArguments && refusal.Consumed != OffsetRange{} && slices.ContainsFunc(history.StreamAnswers, func(earlier StreamAnswer) bool {
		return earlier.Stream == refusal.Stream && earlier.Start < refusal.End && canExplainLoss(earlier, refusal) &&
			areVoided(history, []rowLoss{{attempts: []Operation{earlier.Operation}, rowCount: 1}}, refusal.End, streamTableName)
	})
}

// canExplainLoss reports whether earlier is the batch that refusal calls incomplete: the same batch, or one with the first lost offset that it names.
func canExplainLoss(earlier, refusal StreamAnswer) bool {
	lost, isNamed := findRange(errcode.New(refusal.Code, "%s", refusal.Message), errcode.BadArguments, lostPattern)
	if !isNamed {
		return earlier.Sent == refusal.Sent
	}
	return earlier.Outcome != Refused && refusal.Sent.From <= lost.From && lost.To <= refusal.Sent.To && earlier.Sent.From <= lost.From && lost.From < earlier.Sent.To
}

// canRefuseBackup reports whether backup has got code 647 as docs/backups.md allows: it includes the table with streams, and a forced restore
// has left a partial batch, or a pause that no RESUME STREAMS has ended since.
func canRefuseBackup(history *History, backup Statement) bool {
	if backup.Kind != CreateBackup || backup.Code != errcode.CannotBackupTable || !strings.Contains(backup.Text, "."+streamTableName+" ") {
		return false
	}
	return slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool {
		isResumed := slices.ContainsFunc(history.Statements, func(resume Statement) bool {
			return strings.HasSuffix(resume.Text, "."+streamTableName+" RESUME STREAMS") && resume.Outcome == Succeeded && fault.End < resume.Start && resume.End < backup.Start
		})
		return (fault.Kind == AssumeLost || fault.LosesJournals) && fault.CommandTime < backup.End &&
			(strings.Contains(backup.Message, "has the partial batch") || strings.Contains(backup.Message, "the streams are paused") && !isResumed)
	})
}

// mayBeUndone reports whether a forced restore before the end of later can have given up what earlier had seen. A void counts only through areVoided.
func mayBeUndone(history *History, earlier, later Operation) bool {
	return slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool {
		return fault.Kind == AssumeLost && earlier.End > fault.Start && earlier.Start < fault.DamageTime && later.End > fault.DamageTime ||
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
