package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const maxShortTableCount = 2

// shortTables tracks tables that are created, filled with one row for each shard, and dropped during the
// faults. One client changes it, and the final check reads it.
type shortTables struct {
	createdCount int
	filled       []shortTable // Oldest first.
	// dropped has the names that no pending CREATE can bring back.
	dropped []string
}

type shortTable struct {
	name             string
	hasPendingCreate bool
}

func (r *runner) replaceShortTable(ctx context.Context, random *rand.Rand) {
	tables := &r.shortTables
	if len(tables.filled) == maxShortTableCount {
		oldest := tables.filled[0]
		tables.filled = tables.filled[1:]
		if r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + oldest.name}) && !oldest.hasPendingCreate {
			tables.dropped = append(tables.dropped, oldest.name)
		}
	}
	tables.createdCount++
	created := shortTable{name: fmt.Sprintf("%s.short_%d", r.database, tables.createdCount)}
	create := Statement{Kind: Definition, Text: "CREATE TABLE IF NOT EXISTS " + created.name + " (shard UInt32) ENGINE = ReplicatedMergeTree ORDER BY shard"}
	if _, err := r.sendStatement(ctx, chooseItem(random, r.nodes), create); err != nil {
		if created.hasPendingCreate = true; !r.repeatStatement(ctx, random, create) {
			return
		}
	}
	for shard := 1; shard <= r.nodes[len(r.nodes)-1].Shard; shard++ {
		text := fmt.Sprintf("INSERT INTO %s SETTINGS insert_shard_id = %d VALUES (%[2]d)", created.name, shard)
		if !r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: text}) {
			return
		}
	}
	tables.filled = append(tables.filled, created)
}

func (r *runner) checkShortTables(ctx context.Context, target *node) {
	for _, filled := range r.shortTables.filled {
		rows, err := r.queryUntilSuccess(ctx, target, Statement{Kind: Maintenance,
			Text: "SELECT shard FROM " + filled.name + " SETTINGS read_scope = 'replica', select_sequential_consistency = 1"})
		if rows != fmt.Sprint(target.Shard) {
			r.addFailure(SavedIsPresent, "%s has the rows %q in %s, expected %d; error: %v", target.Name, rows, filled.name, target.Shard, err)
		}
	}
	// A node that was unreachable during a DROP learns of it later.
	if err := r.waitUntil(ctx, func() error {
		names, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: "SELECT concat(database, '.', name) FROM system.tables"})
		for name := range strings.SplitSeq(names, "\n") {
			if slices.Contains(r.shortTables.dropped, name) {
				return fmt.Errorf("%s lists the dropped table %s", target.Name, name)
			}
		}
		return err
	}); err != nil {
		r.addFailure(DroppedIsAbsent, "%v", err)
	}
}
