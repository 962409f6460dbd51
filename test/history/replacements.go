package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/clients/client"
)

const (
	// The table replacedTablePrefix + "0" takes its only partition from one of the others, whose rows have their table's number as version.
	replacedTablePrefix     = "replaced_"
	replacedTableCount      = 3
	replacedTableDefinition = "(id UInt64, version UInt64) ENGINE = ReplicatedMergeTree ORDER BY id"
	// replacedRowCount rows have one token each, which spreads them over the shards.
	replacedRowCount = 4
)

// Replacement is a REPLACE PARTITION. It starts with the inserts that fill its source.
type Replacement struct {
	Operation
	Version uint64
}

// ReplacedRead is a read of the replaced partition.
type ReplacedRead struct {
	Operation
	RowCount, DistinctCount, MinVersion, MaxVersion uint64
}

func (r *runner) getReplacedTable(number uint64) string {
	return fmt.Sprint(r.database, ".", replacedTablePrefix, number)
}

func (r *runner) replacePartition(ctx context.Context, random *rand.Rand) error {
	target := chooseItem(random, r.nodes)
	replacement := Replacement{Operation: r.beginOperation(target.Name, false), Version: 1 + random.Uint64N(replacedTableCount-1)}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	source := r.getReplacedTable(replacement.Version)
	for id := range replacedRowCount {
		if _, err := target.http.Execute(ctx, client.Request{Query: fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", source, id, replacement.Version), Token: fmt.Sprint(id)}); err != nil {
			return err
		}
	}
	replace := appendRecord(&r.recorder, &r.history.Replacements, replacement)
	statement := Statement{Kind: Definition, Text: "ALTER TABLE " + r.getReplacedTable(0) + " REPLACE PARTITION tuple() FROM " + source}
	_, err := r.sendStatement(ctx, target, statement)
	r.finishOperation(ctx, &replacement.Operation, err, statement.isRefusal)
	replace(replacement)
	return err
}

func (r *runner) readReplacedRows(ctx context.Context, target *node) error {
	var read ReplacedRead
	if numbers := r.queryNumbers(ctx, target, &read.Operation, "SELECT count(), uniqExact(id), min(version), max(version) FROM "+r.getReplacedTable(0)); numbers != nil {
		read.RowCount, read.DistinctCount, read.MinVersion, read.MaxVersion = numbers[0], numbers[1], numbers[2], numbers[3]
	}
	appendRecord(&r.recorder, &r.history.ReplacedReads, read)
	return read.getError()
}

// checkFinalReplacement replaces the partition once more, and reads it through each node.
func (r *runner) checkFinalReplacement(ctx context.Context) error {
	if !r.hasStreams() {
		return nil
	}
	err := r.waitUntil(ctx, func() error { return r.replacePartition(ctx, r.faultRandom) })
	for index := 0; index < len(r.nodes) && err == nil; index++ {
		err = r.waitUntil(ctx, func() error { return r.readReplacedRows(ctx, r.nodes[index]) })
	}
	return err
}

// checkReplacements requires of each read all rows of one replacement that can be the last, unless a forced restore can have taken some.
func checkReplacements(history *History) (violations []Violation) {
	for _, read := range history.ReplacedReads {
		if read.Outcome != Succeeded {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(history.Replacements), func(r Replacement) bool { return r.Outcome == Refused || r.Start > read.End })
		mayBeEmpty := true
		for _, finished := range history.Replacements {
			if finished.Outcome == Succeeded && finished.End < read.Start {
				mayBeEmpty, candidates = false, slices.DeleteFunc(candidates, func(r Replacement) bool { return r.getLatestEffect() < finished.Start })
			}
		}
		mayLackRows := slices.ContainsFunc(candidates, func(r Replacement) bool { return mayBeUndone(history, r.Operation, read.Operation) })
		isCurrent := slices.ContainsFunc(candidates, func(r Replacement) bool { return r.Version == read.MinVersion })
		voidedCount := 0 // A void in a source reaches every later replacement.
		for number := range replacedTableCount {
			for _, void := range listVoids(history, read.End, fmt.Sprint(replacedTablePrefix, number)) {
				voidedCount += void.rowCount
			}
		}
		lostCount := replacedRowCount - int(read.RowCount)
		mayLackRows = mayLackRows || 0 < lostCount && lostCount <= voidedCount && (isCurrent || read.RowCount == 0)
		isUniform := read.RowCount == read.DistinctCount && read.MinVersion == read.MaxVersion
		if isWhole := read.RowCount == replacedRowCount && isCurrent || read.RowCount == 0 && mayBeEmpty; !isUniform || !isWhole && !mayLackRows {
			violations = append(violations, Violation{ReplacementIsAtomic, fmt.Sprintf("%d rows with %d IDs and the versions %d to %d in %s",
				read.RowCount, read.DistinctCount, read.MinVersion, read.MaxVersion, read.Operation)})
		}
	}
	return violations
}
