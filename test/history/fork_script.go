package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	scriptPartitionCount = 3
	phaseStepCount       = 8
)

// scriptRow is the expected state of a row that has not been dropped.
type scriptRow struct {
	id, partition, extraValue int
	isDetached                bool
	isAtRisk                  bool // The surviving replica was down when it was saved.
	canBeDropped              bool // By a drop that --abandon-ddl can give up.
}

// forkScript runs random inserts, drops, detaches and column changes on a table of its own, one at a time, in each
// phase of a disaster. It therefore knows the exact rows, whichever branch of a fork has logged a statement.
type forkScript struct {
	runner     *runner
	random     *rand.Rand
	table      string
	stepCount  int
	rows       []scriptRow
	isDetached [scriptPartitionCount]bool
	// isAborted is set by DDL with an unknown outcome, which can take effect after any later statement.
	isAborted bool
}

type scriptPhase struct{ hasInserts, hasDefinitions, isAtRisk bool }

// startForkScript creates the table, whose rows go to the shard of target, and runs the first phase.
func (r *runner) startForkScript(ctx context.Context, random *rand.Rand, target *node) (*forkScript, error) {
	s := &forkScript{runner: r, random: random, table: fmt.Sprintf("%s.fork_%d", r.database, r.getTime().Milliseconds())}
	text := "CREATE TABLE IF NOT EXISTS " + s.table + " (id UInt32, key UInt32, extra UInt32) ENGINE = ReplicatedMergeTree PARTITION BY key ORDER BY id"
	if err := r.executeUntilSuccess(ctx, target, Statement{Kind: Definition, Table: s.table, Text: text}); err != nil {
		return nil, err
	}
	return s, s.runSteps(ctx, target, scriptPhase{hasInserts: true, hasDefinitions: true})
}

func (s *forkScript) runSteps(ctx context.Context, target *node, phase scriptPhase) (err error) {
	for index := 0; index < phaseStepCount && err == nil; index++ {
		s.stepCount++
		partition := s.random.IntN(scriptPartitionCount)
		if phase.hasInserts && (!phase.hasDefinitions || index == 0 || s.random.IntN(2) == 0) {
			s.rows = append(s.rows, scriptRow{id: s.stepCount, partition: partition, extraValue: s.stepCount, isAtRisk: phase.isAtRisk})
			err = s.runner.executeUntilSuccess(ctx, target, Statement{Kind: ScriptStep, Table: s.table, Text: fmt.Sprintf(
				"INSERT INTO %s SETTINGS insert_shard_id = %d, insert_deduplication_token = '%d' VALUES (%[3]d, %d, %[3]d)", s.table, target.Shard, s.stepCount, partition)})
		} else {
			s.changeTable(ctx, target, partition)
		}
	}
	return err
}

func (s *forkScript) changeTable(ctx context.Context, target *node, partition int) {
	switch choice := s.random.IntN(12); {
	case choice == 0:
		s.executeDefinition(ctx, target, "TRUNCATE TABLE "+s.table)
		s.rows = slices.DeleteFunc(s.rows, func(row scriptRow) bool { return !row.isDetached })
	case choice < 5:
		s.dropPartition(ctx, target, partition)
		s.rows = slices.DeleteFunc(s.rows, func(row scriptRow) bool { return !row.isDetached && row.partition == partition })
	case choice < 10:
		s.toggleDetached(ctx, target, partition)
	default:
		s.executeDefinition(ctx, target, fmt.Sprintf("ALTER TABLE %s DROP COLUMN extra, ADD COLUMN extra UInt32 DEFAULT %d", s.table, s.stepCount))
		for index := range s.rows {
			s.rows[index].extraValue = s.stepCount
		}
	}
}

// dropBeforeAbandonment drops a partition at a time whose DDL the operator is about to give up. The rows saved
// afterwards must survive either way.
func (s *forkScript) dropBeforeAbandonment(ctx context.Context, target *node) {
	partition := s.random.IntN(scriptPartitionCount)
	s.dropPartition(ctx, target, partition)
	for index, row := range s.rows {
		s.rows[index].canBeDropped = !row.isDetached && row.partition == partition
	}
}

func (s *forkScript) dropPartition(ctx context.Context, target *node, partition int) {
	s.executeDefinition(ctx, target, fmt.Sprintf("ALTER TABLE %s DROP PARTITION %d", s.table, partition))
}

func (s *forkScript) toggleDetached(ctx context.Context, target *node, partition int) {
	action := "DETACH"
	if s.isDetached[partition] {
		action = "ATTACH"
	}
	s.executeDefinition(ctx, target, fmt.Sprintf("ALTER TABLE %s %s PARTITION %d", s.table, action, partition))
	s.isDetached[partition] = !s.isDetached[partition]
	for index, row := range s.rows {
		if row.partition == partition {
			s.rows[index].isDetached = s.isDetached[partition]
		}
	}
}

func (s *forkScript) executeDefinition(ctx context.Context, target *node, text string) {
	if s.isAborted {
		return
	}
	if err := s.runner.executeWhileRefused(ctx, target, Statement{Kind: ScriptStep, Table: s.table, Text: text}); err != nil {
		s.isAborted = true
		s.runner.logEvent("the rows of %s are not checked further: %v", s.table, err)
	}
}

// compareScriptRows requires that output has a line for each attached row, in order. With canLackRowsAtRisk, those
// rows are optional.
func compareScriptRows(rows []scriptRow, output string, canLackRowsAtRisk bool) error {
	lines := strings.FieldsFunc(output, func(character rune) bool { return character == '\n' })
	for _, row := range rows {
		switch {
		case row.isDetached:
		case len(lines) > 0 && lines[0] == fmt.Sprintf("%d\t%d\t%d", row.id, row.partition, row.extraValue):
			lines = lines[1:]
		case row.canBeDropped || row.isAtRisk && canLackRowsAtRisk:
		default:
			return fmt.Errorf("the result %q differs at row %d, expected %+v", output, row.id, rows)
		}
	}
	if len(lines) > 0 {
		return fmt.Errorf("the result %q has the additional row %q, expected %+v", output, lines[0], rows)
	}
	return nil
}

func (s *forkScript) checkRows(ctx context.Context, targets []*node, canLackRowsAtRisk bool) error {
	if s.isAborted {
		return nil
	}
	for _, target := range targets {
		var output string
		if err := s.runner.waitUntil(ctx, func() (err error) {
			statement := Statement{Kind: Maintenance, Table: s.table, Text: "SELECT id, key, extra FROM " + s.table + " ORDER BY id SETTINGS read_scope = 'replica'"}
			sequential := statement
			sequential.Text += ", select_sequential_consistency = 1"
			// An insert into a detached partition stays held. The marked result must have the same rows.
			if output, err = s.runner.sendStatement(ctx, target, sequential); isRefusedForHeldInserts(err) {
				output, err = s.runner.sendStatement(ctx, target, statement)
			}
			return err
		}); err != nil {
			return err
		}
		if err := compareScriptRows(s.rows, output, canLackRowsAtRisk); err != nil {
			s.runner.addFailure(DefinitionsApply, "%s on %s: %v", s.table, target.Name, err)
		}
	}
	return nil
}

// finishScript checks the rows before and after attaching every partition, and drops the table.
func (s *forkScript) finishScript(ctx context.Context, targets []*node, canLackRowsAtRisk bool, resolveHeldInserts func(context.Context) error) error {
	err := s.checkRows(ctx, targets, canLackRowsAtRisk)
	for partition, isDetached := range s.isDetached {
		if isDetached {
			s.toggleDetached(ctx, targets[0], partition)
		}
	}
	err = errors.Join(err, resolveHeldInserts(ctx)) // Those of detached partitions can be replayed only now.
	for _, target := range targets {
		err = errors.Join(err, s.runner.executeUntilSuccess(ctx, target, Statement{Kind: Maintenance, Text: "SYSTEM SYNC REPLICA " + s.table}))
	}
	return errors.Join(err, s.checkRows(ctx, targets, canLackRowsAtRisk),
		s.runner.executeUntilSuccess(ctx, targets[0], Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + s.table}))
}
