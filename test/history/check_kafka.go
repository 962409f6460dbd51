package history

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
)

// checkKafka returns the violations of the promises about the rows of a Kafka view.
func checkKafka(history *History) (violations []Violation) {
	report := func(promise Promise, format string, arguments ...any) {
		violations = append(violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
	batches := map[uint64]KafkaBatch{}
	for _, batch := range history.KafkaBatches {
		batches[batch.ID] = batch
	}
	reads := slices.DeleteFunc(slices.Clone(history.KafkaReads), func(read KafkaRead) bool { return read.Outcome != Succeeded })
	for _, read := range reads {
		if read.Repeated != nil || read.Wrong != nil {
			report(MessageIsStoredOnce, "the batches %v have repeated rows, and %v wrong ones: %s", read.Repeated, read.Wrong, read.Operation)
		}
		for _, id := range slices.Sorted(maps.Keys(read.Messages)) {
			if batch := batches[id]; batch.Outcome == Refused || read.Messages[id]>>batch.MessageCount != 0 {
				report(MessageIsStoredOnce, "batch %d has the messages %b, which were aborted or never sent: %s", id, read.Messages[id], read.Operation)
			}
		}
		voidedCount := countVoidedRows(history, kafkaTableName, read.End)
		if id, earlier, isFound := findVanishedMessage(history, read, reads); isFound && voidedCount == 0 {
			report(MessageIsStoredOnce, "batch %d has the messages %b: %s; it had %b: %s", id, read.Messages[id], read.Operation, earlier.Messages[id], earlier.Operation)
		}
		if !read.IsFinal {
			continue
		}
		if ids, absentCount := listIncompleteBatches(history, read); absentCount > voidedCount {
			report(MessageIsStoredOnce, "the batches %v lack %d messages, and %d rows were voided: %s", ids[:min(len(ids), 20)], absentCount, voidedCount, read.Operation)
		}
	}
	return violations
}

// findVanishedMessage returns a batch of which read lacks a message that an earlier one of reads had, and no forced restore has given up.
func findVanishedMessage(history *History, read KafkaRead, reads []KafkaRead) (id uint64, earlier KafkaRead, isFound bool) {
	for _, earlier := range reads {
		if earlier.End >= read.Start || mayBeUndone(history, earlier.Operation, read.Operation) {
			continue
		}
		for id, messages := range earlier.Messages {
			if id >= read.FirstBatch && messages&^read.Messages[id] != 0 {
				return id, earlier, true
			}
		}
	}
	return 0, earlier, false
}

// listIncompleteBatches returns the committed batches of which read lacks messages, and the number of those.
func listIncompleteBatches(history *History, read KafkaRead) (ids []uint64, absentCount int) {
	for _, batch := range history.KafkaBatches {
		if count := int(batch.MessageCount) - bits.OnesCount64(read.Messages[batch.ID]); batch.Outcome == Succeeded && count > 0 {
			ids, absentCount = append(ids, batch.ID), absentCount+count
		}
	}
	return ids, absentCount
}
