package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxPrintedViolations applies to each promise.
const maxPrintedViolations = 5

// Report is the result of a run.
type Report struct {
	History    *History
	Violations []Violation
}

// CountEvents returns how often each kind of fault and each kind of reply occurred.
func (r *Report) CountEvents() map[string]int {
	counts := map[string]int{}
	countReply := func(request string, operation Operation) {
		if operation.Code == 0 {
			counts[fmt.Sprintf("%s: %s", request, operation.Outcome)]++
		} else {
			counts[fmt.Sprintf("%s: %s %d", request, operation.Outcome, operation.Code)]++
		}
	}
	for _, insert := range r.History.Inserts {
		countReply("insert", insert.Operation)
		if insert.IsQueued {
			counts["insert: marked queued"]++
		}
		if insert.IsDuplicate {
			counts["insert: marked duplicate"]++
		}
	}
	for _, read := range r.History.RejectedReads {
		counts["final: rejected fragments"] = max(counts["final: rejected fragments"], len(read.Fragments))
	}
	isCounted := map[string]bool{}
	for _, read := range r.History.Reads {
		countReply("read", read.Operation)
		if read.IsStale {
			counts["read: marked stale"]++
		}
		if read.IsBackup {
			counts["read: backup"]++
		}
		if read.IsFinal && read.Shard == 0 && !isCounted[read.Table] {
			isCounted[read.Table] = true
			counts["final: rows"] += read.countRows()
		}
	}
	for _, answer := range r.History.StreamAnswers {
		countReply("stream", answer.Operation)
	}
	for _, read := range r.History.StreamReads {
		if countReply("stream read", read.Operation); read.IsFinal {
			counts["final: offsets"] = max(counts["final: offsets"], int(read.EndOffset))
		}
	}
	for _, batch := range r.History.KafkaBatches {
		countReply("Kafka batch", batch.Operation)
	}
	for _, read := range r.History.KafkaReads {
		if countReply("Kafka read", read.Operation); read.IsFinal {
			counts["final: Kafka batches"] = len(read.Messages)
		}
	}
	for _, insert := range r.History.ViewInserts {
		countReply("view insert", insert.Operation)
	}
	for _, insert := range r.History.DeletableInserts {
		countReply("deletable insert", insert.Operation)
	}
	for _, read := range r.History.DeletableReads {
		countReply("deletable read", read.Operation)
		deletedCount := 0
		for _, rows := range read.Rows {
			deletedCount += int(rows.PermanentCount - rows.DeletableCount)
		}
		counts["final: deleted rows"] = max(counts["final: deleted rows"], deletedCount)
	}
	for _, read := range r.History.ViewReads {
		countReply("view read", read.Operation)
		counts["final: view batches"] = max(counts["final: view batches"], len(read.Exact))
	}
	for _, replacement := range r.History.Replacements {
		countReply("replacement", replacement.Operation)
	}
	for _, read := range r.History.ReplacedReads {
		countReply("replaced read", read.Operation)
	}
	for _, insert := range r.History.ChangingInserts {
		countReply("changing insert", insert.Operation)
	}
	for _, read := range r.History.ChangingReads {
		countReply("changing read", read.Operation)
		counts["final: changing batches"] = max(counts["final: changing batches"], len(read.Exact))
	}
	for _, insert := range r.History.GrowthInserts {
		countReply("growth insert", insert.Operation)
	}
	for _, read := range r.History.GrowthReads {
		countReply("growth read", read.Operation)
		counts["final: growth batches"] = max(counts["final: growth batches"], len(read.Exact))
	}
	for _, statement := range r.History.Statements {
		countReply(string(statement.Kind), statement.Operation)
	}
	for _, fault := range r.History.Faults {
		counts["fault: "+fault.Kind]++
	}
	return counts
}

func (r *Report) String() string {
	var text strings.Builder
	counts, previousGroup := r.CountEvents(), ""
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		group, name, _ := strings.Cut(key, ": ")
		if group != previousGroup {
			fmt.Fprintf(&text, "\n%-15s", group)
		}
		fmt.Fprintf(&text, " %s: %d;", name, counts[key])
		previousGroup = group
	}
	violationCounts := map[Promise]int{}
	for _, violation := range r.Violations {
		if violationCounts[violation.Promise]++; violationCounts[violation.Promise] <= maxPrintedViolations {
			fmt.Fprintf(&text, "\n%s", violation)
		}
	}
	for _, promise := range slices.Sorted(maps.Keys(violationCounts)) {
		fmt.Fprintf(&text, "\n%d violations of: %s", violationCounts[promise], promise)
	}
	return fmt.Sprintf("%s\n%d violations", strings.TrimPrefix(text.String(), "\n"), len(r.Violations))
}
