package simulation

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// A schedule has one REPLACE PARTITION, of the table by itself. The statement that follows CREATE TABLE begins it.
const (
	replacedPartition = "2"
	copyPrefix        = "copy-2-"
	copyPartition     = copyPrefix + replacedPartition

	beginReplacement  = "BEGIN REPLACEMENT"
	finishReplacement = "ALTER TABLE t REPLACE PARTITION " + replacedPartition
	cancelReplacement = "ALTER TABLE t DROP PARTITION " + copyPartition
)

// planReplacement returns nil if the planner refuses the step. isStep is false for any other statement.
func planReplacement(state *ddl.State, text string) (change *ddl.Change, isStep bool) {
	name, id := sql.TableName{Name: "t"}, "replacement"
	var step sql.Statement = &ddl.EndReplacement{TableUUID: tableUUID, ID: id, IsCanceled: text == cancelReplacement}
	switch {
	case text == beginReplacement && state.FindTableByUUID(tableUUID).Definition.Version == 1:
		step = &ddl.BeginReplacement{Table: name, Source: name, Partition: sql.Partition{ID: replacedPartition}, ID: id}
	case text != finishReplacement && text != cancelReplacement:
		return nil, text == beginReplacement
	}
	entry, _ := ddl.Plan(state, ddl.Request{Statement: step})
	return entry.Change, true
}

// startReplacement copies rows, which the oracle follows like all others, and then finishes or cancels the replacement.
func (w *world) startReplacement() {
	endTime, end := w.now+w.randomDuration(4*time.Second), pick(w.random, finishReplacement, finishReplacement, cancelReplacement)
	w.pickNode().executeStatement(beginReplacement)
	w.repeatDuringFaults(100*time.Millisecond, func() {
		switch replacements := w.catalog.committed.getDefinition().Replacements; {
		case replacements.Shown != nil:
			w.recordCoverage("finished replacement")
		case replacements.Pending == nil:
			w.pickNode().executeStatement(beginReplacement)
		case w.now > endTime:
			w.pickNode().executeStatement(end)
		default:
			g := pick(w.random, w.groups...)
			copied := g.createInsertInto(replacedPartition)
			copied.prefix = copyPrefix
			g.startInserts([]*insert{copied}, w.catalog.committed.version, 1, ignoreReply)
		}
	})
}

func newReplacementSchedule(seed uint64) *world {
	faults := profiles[seed%uint64(len(profiles))]
	faults.hasReplacement = true
	return newWorld(seed, faults)
}

// TestReplacementSchedules runs an eighth of -schedules.
func TestReplacementSchedules(t *testing.T) {
	runSchedules(t, newReplacementSchedule, max(*scheduleCount/8, 1), []string{"finished replacement", "fork", "void", "drop"})
}

var replacementScenarios = []scenario{{name: "detached-copy-is-canceled", run: runDetachedCopyIsCanceled}}

var replacementMutations = []mutation{{"canceled-copy-is-attached", "detached-copy-is-canceled", rowsReturned, []edit{{
	catalogDirectory + "ddl/replace_partition.go", "previous.listDetachedCopies(definition, []manifest.PartitionOperation{drop})", "nil",
}}}}

func runDetachedCopyIsCanceled(s *script, _, _, _ *node) {
	s.execute(beginReplacement)
	s.saveNew(replacedPartition)
	copied := s.createInsertInto(replacedPartition)
	copied.prefix = copyPrefix
	s.save(copied)
	s.execute("ALTER TABLE t DETACH PARTITION " + replacedPartition)
	s.execute(cancelReplacement)
	s.execute("ALTER TABLE t ATTACH PARTITION " + replacedPartition)
	s.checkCopies(copied, copyPartition, 0)
}
