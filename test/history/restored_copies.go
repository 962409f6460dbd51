package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// A read of a restored table is recorded as a read of its original that began with the BACKUP, so every rule for reads applies to it.

// backupDestination is a directory of a local cluster.
const backupDestination = "history"

// restoredCopy is a database that RESTORE has created.
type restoredCopy struct {
	database    string
	backupStart time.Duration
}

// checkRestoredCopy backs up and restores the tables of one feature, while their clients continue.
func (r *runner) checkRestoredCopy(ctx context.Context, random *rand.Rand) {
	r.copyCount++
	copied := restoredCopy{database: fmt.Sprintf("%s_copy_%d", r.database, r.copyCount)}
	defer r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: "DROP DATABASE IF EXISTS " + copied.database})
	checks := []func(context.Context, *rand.Rand, restoredCopy){r.checkCopyOfTokens, r.checkCopyOfStreams, r.checkCopyOfDeletes, r.checkCopyOfView}
	checks[r.copyCount%len(checks)](ctx, random, copied)
}

// copyTables runs afterBackup between the statements. It returns a node whose queryNumbers reads the copy, or nil after a failure.
func (r *runner) copyTables(ctx context.Context, random *rand.Rand, copied restoredCopy, afterBackup func(), names ...string) *node {
	formatElements := func(template string) string {
		return strings.Join(column.MapSlice(names, func(name string) string { return fmt.Sprintf(template, r.database, name, copied.database) }), ", ")
	}
	location := fmt.Sprintf("Disk('%s', '%s')", backupDestination, copied.database)
	backup := Statement{Kind: CreateBackup, Text: "BACKUP " + formatElements("TABLE %[1]s.%[2]s") + " TO " + location}
	if base := r.lastBackups[names[0]]; base != "" {
		backup.Text += " SETTINGS base_backup = " + base
	}
	copied.backupStart = r.getTime()
	_, err := r.sendStatement(ctx, chooseItem(random, r.nodes), backup)
	if afterBackup(); err != nil {
		return nil
	}
	r.lastBackups[names[0]] = location
	restore := Statement{Kind: RestoreBackup, Text: "RESTORE " + formatElements("TABLE %[1]s.%[2]s AS %[3]s.%[2]s") + " FROM " + location}
	reader := *chooseItem(random, r.nodes)
	if _, err := r.sendStatement(ctx, &reader, restore); err != nil {
		return nil
	}
	reader.copy = &copied
	return &reader
}

// checkCopyOfTokens also sends the batches again, which must change none that the copy has.
func (r *runner) checkCopyOfTokens(ctx context.Context, random *rand.Rand, copied restoredCopy) {
	name := fmt.Sprint("original_", r.copyCount)
	table := r.database + "." + name
	defer r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + table})
	if _, err := r.sendStatement(ctx, chooseItem(random, r.nodes), Statement{Kind: Definition, Table: table, Text: "CREATE TABLE " + table + " " + tableDefinition + queueClause}); err != nil {
		return
	}
	request := Read{Table: copied.database + "." + name, FirstBatch: uint32(r.countBatches()), LastBatch: math.MaxUint32, IsSequential: true}
	stopWriters := r.startBackupWriters(ctx, random, Batch{Table: table, Token: "random", RequestsQueue: true})
	wait.Sleep(ctx, drawDuration(random, time.Second))
	reader := r.copyTables(ctx, random, copied, func() { stopWriters() }, name)
	if reader == nil {
		return
	}
	read := r.executeRead(ctx, reader, request)
	read.Table, read.Start, read.IsBackup = table, reader.copy.backupStart, true
	appendRecord(&r.recorder, &r.history.Reads, read)
	for _, fragment := range read.Fragments[max(len(read.Fragments)-20, 0):] {
		r.mutex.Lock()
		batch := r.history.Batches[fragment.Batch]
		r.mutex.Unlock()
		batch.Table = request.Table
		attemptContext, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = reader.http.Execute(attemptContext, buildInsertRequest(batch, jsonFormat, map[string]string{"insert_deduplication_token": batch.Token})) // The next read decides.
		cancel()
	}
	if again := r.executeRead(ctx, reader, request); read.Outcome == Succeeded && again.Outcome == Succeeded && !slices.Equal(read.Fragments, again.Fragments) {
		r.addFailure(CountedOnce, "retries have changed the restored table from %v to %v", read.Fragments, again.Fragments)
	}
}

// checkCopyOfStreams requires that the copy has the records of exactly the offsets that it has consumed.
func (r *runner) checkCopyOfStreams(ctx context.Context, random *rand.Rand, copied restoredCopy) {
	reader := r.copyTables(ctx, random, copied, func() {}, streamTableName)
	for stream := uint64(0); reader != nil && stream < streamCount; stream++ {
		_ = r.readStream(ctx, reader, StreamRead{Stream: stream}) // Check judges the reply.
		var progress, records Operation
		bounds := r.queryNumbers(ctx, reader, &progress, fmt.Sprintf("SELECT bound FROM (SELECT arrayConcat([first_offset], arrayMap(text -> toUInt64(text), extractAll(toString(gaps), '[0-9]+')), "+
			"[end_offset]) AS bounds FROM system.streams WHERE database = '%s' AND name = '%s') ARRAY JOIN bounds AS bound ORDER BY bound", r.database, formatStreamName(stream)))
		actual := r.queryNumbers(ctx, reader, &records, fmt.Sprintf("SELECT id FROM %s WHERE stream = %d ORDER BY id", r.getStreamTable(), stream))
		var expected []uint64
		for ; len(bounds) >= 2; bounds = bounds[2:] {
			for offset := bounds[0]; offset < bounds[1]; offset++ {
				if hasRecord(offset) {
					expected = append(expected, offset)
				}
			}
		}
		for _, operation := range []Operation{progress, records} {
			appendRecord(&r.recorder, &r.history.Statements, Statement{Operation: operation, Kind: Maintenance, Text: "a read of the streams of " + copied.database})
		}
		if progress.Outcome == Succeeded && records.Outcome == Succeeded && !hasConsumedRecords(r.copyHistory(), stream, actual, expected, records.End) {
			r.addFailure(ConsumedIsPresent, "stream %d of %s has the records %v, and has consumed %v", stream, copied.database, actual, expected)
		}
	}
}

// hasConsumedRecords reports whether the sorted offsets in actual are those in consumed, apart from records that were voided before end.
func hasConsumedRecords(history *History, stream uint64, actual, consumed []uint64, end time.Duration) bool {
	absent := slices.DeleteFunc(slices.Clone(consumed), func(offset uint64) bool {
		_, isPresent := slices.BinarySearch(actual, offset)
		return isPresent
	})
	return len(actual)+len(absent) == len(consumed) && areVoided(history, describeLostRecords(history.StreamAnswers, stream, absent), end, streamTableName)
}

// checkCopyOfDeletes deletes a user after the backup, whom the copy must lack.
func (r *runner) checkCopyOfDeletes(ctx context.Context, random *rand.Rand, copied restoredCopy) {
	user, isDeleted := getDeletableUser(random.Uint64()), false
	reader := r.copyTables(ctx, random, copied, func() {
		skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) { isDeleted = r.deleteGivenUser(ctx, random, user) == nil })(ctx, random)
	}, deleteTableName)
	if reader == nil {
		return
	}
	_ = r.readDeletableRows(ctx, reader, 0, random.IntN(2) == 0) // Check judges the reply.
	var operation Operation
	if batches := r.queryNumbers(ctx, reader, &operation, fmt.Sprintf("SELECT batch_id FROM %s WHERE user_id = %d", r.getDeleteTable(), user)); isDeleted && batches != nil {
		r.addFailure(DeletedIsAbsent, "%s has user %d in the batches %v", copied.database, user, batches)
	}
}

func (r *runner) checkCopyOfView(ctx context.Context, random *rand.Rand, copied restoredCopy) {
	if reader := r.copyTables(ctx, random, copied, func() {}, viewSourceName, viewTargetName, "view"); reader != nil {
		_ = r.readView(ctx, reader, 0) // Check judges the reply.
	}
}
