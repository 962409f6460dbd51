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
		if id, earlier, isFound := findVanishedMessage(history, read, reads); isFound {
			report(MessageIsStoredOnce, "batch %d has the messages %b: %s; it had %b: %s", id, read.Messages[id], read.Operation, earlier.Messages[id], earlier.Operation)
		}
		if !read.IsFinal {
			continue
		}
		if ids, losses := listIncompleteBatches(history, read); !areVoided(history, losses, read.End, kafkaTableName) {
			report(MessageIsStoredOnce, "the batches %v lack messages that no void explains: %s", ids[:min(len(ids), 20)], read.Operation)
		}
	}
	return violations
}

// findVanishedMessage returns a batch of which read lacks a message that an earlier one of reads had, and no forced restore has given up.
func findVanishedMessage(history *History, read KafkaRead, reads []KafkaRead) (id uint64, earlier KafkaRead, isFound bool) {
	voids := listVoids(history, read.End, kafkaTableName)
	for _, earlier := range reads {
		// A message that a read has returned before or after a disaster is not at risk in it.
		isDuringVoid := slices.ContainsFunc(voids, func(void voidReport) bool { return earlier.End > void.fault.Start && earlier.Start < void.fault.End })
		if earlier.End >= read.Start || isDuringVoid || mayBeUndone(history, earlier.Operation, read.Operation) {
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

// listIncompleteBatches returns the committed batches of which read lacks messages, and the loss of each.
func listIncompleteBatches(history *History, read KafkaRead) (ids []uint64, losses []rowLoss) {
	for _, batch := range history.KafkaBatches {
		if count := int(batch.MessageCount) - bits.OnesCount64(read.Messages[batch.ID]); batch.Outcome == Succeeded && count > 0 {
			insert := Operation{Start: batch.Start, Outcome: Unknown} // The view stores a message at any later time.
			ids, losses = append(ids, batch.ID), append(losses, rowLoss{attempts: []Operation{insert}, rowCount: count})
		}
	}
	return ids, losses
}
