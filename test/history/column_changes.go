package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	changingTableName       = "changing"
	changingTableDefinition = `(batch_id UInt64, partition_key UInt8, value_0 UInt32, kind Enum8('k0' = 0)) ENGINE = ReplicatedMergeTree PARTITION BY partition_key ORDER BY (kind, batch_id)`
	maxEnumValue            = 100
)

// widerValueTypes are the types that the column value_N takes in turn.
var widerValueTypes = []string{"Int64", "Decimal(20, 0)", "Decimal(24, 2)", "Nullable(Decimal(30, 4))"}

// changingTable is the clients' knowledge of a table whose columns get other names, types and defaults. Inserts always use the first
// names. They supply the column marker, which the first change adds with the same values as its default, and the later ones give others.
type changingTable struct {
	batchCount  atomic.Uint64
	changeCount atomic.Uint64 // Of those that have succeeded.
}

func (r *runner) getChangingTable() string { return r.database + "." + changingTableName }

// formatColumnChange returns the change with a number from 0, which can be repeated.
func formatColumnChange(number uint64) string {
	if number == 0 {
		return "ADD COLUMN IF NOT EXISTS marker UInt32 DEFAULT batch_id"
	}
	name := fmt.Sprint("value_", number)
	text := fmt.Sprintf("RENAME COLUMN IF EXISTS value_%d TO %s, MODIFY COLUMN %[2]s %s, MODIFY COLUMN marker UInt64 DEFAULT %d, MODIFY COLUMN kind Enum8('k0' = 0",
		number-1, name, widerValueTypes[min(int(number), len(widerValueTypes))-1], number)
	for value := range min(number, maxEnumValue) {
		text += fmt.Sprintf(", 'k%d' = %[1]d", value+1)
	}
	return text + fmt.Sprintf("), MODIFY SETTING replicated_deduplication_window_seconds = %d", 3600+number)
}

// changeColumns makes one attempt of the next change.
func (r *runner) changeColumns(ctx context.Context, random *rand.Rand) error {
	text := "ALTER TABLE " + r.getChangingTable() + " " + formatColumnChange(r.changing.changeCount.Load())
	_, err := r.sendStatement(ctx, chooseItem(random, r.nodes), Statement{Kind: Definition, Text: text})
	if err == nil {
		r.changing.changeCount.Add(1)
	}
	return err
}

// insertChangingBatch repeats its batch after an error, and sometimes seconds after a success. Once the table has marker, the attempts
// differ in their bytes, so that only their values identify them.
func (r *runner) insertChangingBatch(ctx context.Context, random *rand.Rand) {
	batch, hasMarker := r.changing.batchCount.Add(1), r.changing.changeCount.Load() > 0
	for {
		request := client.Request{Query: "INSERT INTO " + r.getChangingTable() + " FORMAT JSONEachRow", Token: fmt.Sprint("changing ", batch)}
		template := `{"batch_id":%d,"partition_key":%d,"value_0":%d,"kind":"k0","marker":%[1]d}` + "\n"
		if hasMarker && random.IntN(2) == 0 {
			request.Query, template = "INSERT INTO "+r.getChangingTable()+" (batch_id, partition_key, value_0, kind, marker) FORMAT CSV", "%d,%d,%d,k0,%[1]d\n"
		}
		for row := range uint64(viewBatchRows) {
			request.Data = fmt.Appendf(request.Data, template, batch, row%2, computeViewValue(batch, row))
		}
		err := r.sendCountedInsert(ctx, chooseItem(random, r.nodes), request, &r.history.ChangingInserts, batch)
		if err == nil && random.IntN(3) > 0 || !wait.Sleep(ctx, drawDuration(random, 4*time.Second)) {
			return
		}
	}
}

// readChangingBatches fails if a rename overtakes it. A wrong marker or kind gives a batch another sum.
func (r *runner) readChangingBatches(ctx context.Context, target *node, firstBatch uint64) error {
	changeCount, isWrong := r.changing.changeCount.Load(), "kind != 'k0'"
	if changeCount > 0 {
		isWrong += " OR marker != batch_id"
	}
	value := fmt.Sprintf("toUInt64(assumeNotNull(value_%d))", max(changeCount, 1)-1)
	return r.readCountedBatches(ctx, target, fmt.Sprintf("SELECT batch_id, count(), sum(%s) + countIf(%s), uniqExact(%[1]s) FROM %[3]s WHERE batch_id >= %d GROUP BY batch_id ORDER BY batch_id",
		value, isWrong, r.getChangingTable(), firstBatch), &r.history.ChangingReads, firstBatch)
}

func (r *runner) readRecentChangingBatches(ctx context.Context, random *rand.Rand) {
	count := r.changing.batchCount.Load()
	_ = r.readChangingBatches(ctx, chooseItem(random, r.nodes), count-min(count, readBatchCount)) // Check judges the reply.
}

// checkFinalColumns completes one more change, and reads the whole table through each node.
func (r *runner) checkFinalColumns(ctx context.Context) error {
	if !r.hasStreams() {
		return nil
	}
	err := r.waitUntil(ctx, func() error { return r.changeColumns(ctx, r.faultRandom) })
	for index := 0; index < len(r.nodes) && err == nil; index++ {
		err = r.waitUntil(ctx, func() error { return r.readChangingBatches(ctx, r.nodes[index], 0) })
	}
	return err
}

// checkColumnChanges returns the violations of the promises about the table whose columns change.
func checkColumnChanges(history *History) []Violation {
	return checkCountedBatches(history, ChangeKeepsValues, "the changing table", history.ChangingInserts, history.ChangingReads, viewBatchRows/2, changingTableName)
}
