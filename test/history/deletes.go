package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

const (
	deleteTableName = "deletes"
	// A batch has one row of user 0, whom no delete names, and one of getDeletableUser in each partition.
	deletePartitionCount, deletableUserCount = 2, 8
	deleteAggregates                         = "batch_id, countIf(user_id = 0), countIf(user_id != 0), countIf(payload != toString(batch_id + user_id))"
	deleteTableDefinition                    = `(batch_id UInt64, partition_key UInt8, user_id UInt64, payload LowCardinality(String),
		PROJECTION totals (SELECT ` + deleteAggregates + ` GROUP BY batch_id))
		ENGINE = ReplicatedMergeTree PARTITION BY partition_key ORDER BY (intDiv(batch_id, 16), user_id)`
)

// DeletableRows is what an answer has of one batch.
type DeletableRows struct{ Batch, PermanentCount, DeletableCount, WrongCount uint64 }

// DeletableRead is a read of the table that receives deletes, from FirstBatch on.
type DeletableRead struct {
	Operation
	FirstBatch uint64
	Rows       []DeletableRows // Ordered by batch.
}

func getDeletableUser(batch uint64) uint64 { return 1 + batch%deletableUserCount }

func formatDeletableToken(batch uint64) string { return fmt.Sprint("deletable ", batch) }

// hasDeletes is false where no operator restores their table, or a node can lack them.
func (r *runner) hasDeletes() bool { return r.hasStreams() }

func (r *runner) getDeleteTable() string { return r.database + "." + deleteTableName }

// insertDeletableBatch repeats its batch after an error, and sometimes seconds after a success, so that a delete can precede the retry.
func (r *runner) insertDeletableBatch(ctx context.Context, random *rand.Rand) {
	batch := r.deletableBatchCount.Add(1)
	var rows strings.Builder
	for partition := range deletePartitionCount {
		for _, user := range []uint64{0, getDeletableUser(batch)} {
			fmt.Fprintf(&rows, "%d\t%d\t%d\t%d\n", batch, partition, user, batch+user)
		}
	}
	request := client.Request{Query: "INSERT INTO " + r.getDeleteTable() + " FORMAT TSV", Data: []byte(rows.String()), Token: formatDeletableToken(batch)}
	for {
		err := r.sendCountedInsert(ctx, chooseItem(random, r.nodes), request, &r.history.DeletableInserts, batch)
		if err == nil && random.IntN(3) > 0 || !wait.Sleep(ctx, drawDuration(random, 4*time.Second)) {
			return
		}
	}
}

func (r *runner) deleteUser(ctx context.Context, random *rand.Rand) error {
	return r.deleteGivenUser(ctx, random, getDeletableUser(random.Uint64()))
}

func (r *runner) deleteGivenUser(ctx context.Context, random *rand.Rand, user uint64) error {
	template := chooseItem(random, []string{"DELETE FROM %s WHERE user_id = %d", "ALTER TABLE %s DELETE WHERE user_id IN (SELECT %d)"})
	_, err := r.sendStatement(ctx, chooseItem(random, r.nodes), Statement{Kind: DeleteUser, Table: r.getDeleteTable(), User: user,
		Text: fmt.Sprintf(template, r.getDeleteTable(), user)})
	return err
}

func (r *runner) readDeletableRows(ctx context.Context, target *node, firstBatch uint64, usesProjection bool) error {
	read, condition := DeletableRead{FirstBatch: firstBatch}, fmt.Sprint("batch_id >= ", firstBatch)
	if !usesProjection {
		condition += " AND notEmpty(payload)"
	}
	numbers := r.queryNumbers(ctx, target, &read.Operation, fmt.Sprintf("SELECT %s FROM %s WHERE %s GROUP BY batch_id ORDER BY batch_id", deleteAggregates, r.getDeleteTable(), condition))
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		read.Rows = append(read.Rows, DeletableRows{numbers[0], numbers[1], numbers[2], numbers[3]})
	}
	appendRecord(&r.recorder, &r.history.DeletableReads, read)
	return read.getError()
}

func (r *runner) readRecentDeletableRows(ctx context.Context, random *rand.Rand) {
	count := r.deletableBatchCount.Load()
	_ = r.readDeletableRows(ctx, chooseItem(random, r.nodes), count-min(count, readBatchCount), random.IntN(2) == 0) // Check judges the reply.
}

// recordUnfilteredReplay notes that the operator replays insert although the condition of a later delete is erased.
func (r *runner) recordUnfilteredReplay(insert heldInsert) {
	for batch := range r.deletableBatchCount.Load() + 1 {
		if id := identity.MakeTokenID(formatDeletableToken(batch)); fmt.Sprintf("%x", id[:]) == insert.BlockID {
			appendRecord(&r.recorder, &r.history.UnfilteredBatches, batch)
		}
	}
}

// checkFinalDeletes deletes one more user, waits until every delete and expiry is done, and reads the whole table through each node.
func (r *runner) checkFinalDeletes(ctx context.Context) error {
	if r.options.IsFromVersion3 {
		return nil
	}
	if r.hasDeletes() {
		if err := r.waitUntil(ctx, func() error { return r.deleteUser(ctx, r.faultRandom) }); err != nil {
			return err
		}
	}
	query := "SELECT table, mutation_id, latest_fail_reason FROM system.mutations WHERE database = '" + r.database + "' AND NOT is_done"
	return r.waitUntil(ctx, func() error {
		for index, target := range r.nodes {
			unfinished, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: query})
			if err == nil && unfinished != "" {
				err = fmt.Errorf("%s has unfinished deletes: %s", target.Name, unfinished)
			}
			if err == nil && r.hasDeletes() {
				err = r.readDeletableRows(ctx, target, 0, index%2 == 0)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
