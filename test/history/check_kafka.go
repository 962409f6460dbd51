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
	voidedMessages := map[uint64]uint64{} // Of all reads, because a message that returns has also been given up.
	for _, read := range reads {
		if read.Repeated != nil || read.Wrong != nil {
			report(MessageIsStoredOnce, "the batches %v have repeated rows, and %v wrong ones: %s", read.Repeated, read.Wrong, read.Operation)
		}
		for _, id := range slices.Sorted(maps.Keys(read.Messages)) {
			if batch := batches[id]; batch.Outcome == Refused || read.Messages[id]>>batch.MessageCount != 0 {
				report(MessageIsStoredOnce, "batch %d has the messages %b, which were aborted or never sent: %s", id, read.Messages[id], read.Operation)
			}
		}
		lostMessages := map[uint64]uint64{}
		if id, earlier, isFound := findVanishedMessage(history, read, reads, lostMessages); isFound {
			report(MessageIsStoredOnce, "batch %d has the messages %b: %s; it had %b: %s", id, read.Messages[id], read.Operation, earlier.Messages[id], earlier.Operation)
		}
		if read.IsFinal {
			addMissingMessages(history, read, lostMessages)
		}
		if !areVoided(history, describeLostMessages(batches, lostMessages), read.End, kafkaTableName) {
			ids := slices.Sorted(maps.Keys(lostMessages))
			report(MessageIsStoredOnce, "the batches %v lack messages that no void explains: %s", ids[:min(len(ids), 20)], read.Operation)
			continue
		}
		for id, messages := range lostMessages {
			voidedMessages[id] |= messages
		}
	}
	if !areVoided(history, describeLostMessages(batches, voidedMessages), endOfTime, kafkaTableName) {
		report(ReportIsTrue, "all reads together lack messages of %d batches, and more than were voided", len(voidedMessages))
	}
	return violations
}

// findVanishedMessage returns a batch of which read lacks a message that an earlier one of reads had, and no forced restore can have given up.
// It adds those that a void can have given up to lostMessages, which has the form of KafkaRead.Messages.
func findVanishedMessage(history *History, read KafkaRead, reads []KafkaRead, lostMessages map[uint64]uint64) (id uint64, earlier KafkaRead, isFound bool) {
	voids := listVoids(history, read.End, kafkaTableName)
	for _, earlier := range reads {
		if earlier.End >= read.Start || mayBeUndone(history, earlier.Operation, read.Operation) {
			continue
		}
		// A message that a read has returned before or after a disaster is not at risk in it.
		isDuringVoid := slices.ContainsFunc(voids, func(void voidReport) bool { return earlier.End > void.fault.Start && earlier.Start < void.fault.End })
		for id, messages := range earlier.Messages {
			if vanished := messages &^ read.Messages[id]; id >= read.FirstBatch && vanished != 0 {
				if !isDuringVoid {
					return id, earlier, true
				}
				lostMessages[id] |= vanished
			}
		}
	}
	return 0, earlier, false
}

// addMissingMessages adds the messages of committed batches that read lacks to lostMessages.
func addMissingMessages(history *History, read KafkaRead, lostMessages map[uint64]uint64) {
	for _, batch := range history.KafkaBatches {
		if missing := (1<<batch.MessageCount - 1) &^ read.Messages[batch.ID]; batch.Outcome == Succeeded && missing != 0 {
			lostMessages[batch.ID] |= missing
		}
	}
}

// describeLostMessages returns a loss for each batch in lostMessages.
func describeLostMessages(batches map[uint64]KafkaBatch, lostMessages map[uint64]uint64) (losses []rowLoss) {
	for id, messages := range lostMessages {
		insert := Operation{Start: batches[id].Start, Outcome: Unknown} // The view stores a message at any later time.
		losses = append(losses, rowLoss{attempts: []Operation{insert}, rowCount: bits.OnesCount64(messages)})
	}
	return losses
}
