package faults

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// The omitted default has a part in selecting the shard, so its drop sends some retries to the other. Four inserts are salvaged.
func TestSalvageDoesNotDoubleRetryInOtherShard(t *testing.T) {
	t.Parallel()
	checkSalvageAfterRetries(t, 4, func(id int) string { return fmt.Sprintf(`INSERT INTO amounts FORMAT JSONEachRow {"id":%d}`, id) })
}

// The token identifies the first attempt, and the content its retry, which selects either shard.
func TestSalvageDoesNotDoubleRetryWithFallbackToken(t *testing.T) {
	t.Parallel()
	checkSalvageAfterRetries(t, 0, func(id int) string {
		return fmt.Sprintf(`INSERT INTO amounts SETTINGS insert_fallback_token = 'f%d' FORMAT JSONEachRow {"id":%[1]d}`, id)
	})
}

func checkSalvageAfterRetries(t *testing.T, expectedRefusedCount int, formatInsert func(id int) string) {
	const insertCount, retryCount = 24, 16
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, zone String DEFAULT timezone()) ENGINE = ReplicatedMergeTree ORDER BY id")
	lagging.Kill()
	for id := range insertCount {
		f.query(holder, formatInsert(id))
	}
	f.query(holder, "OPTIMIZE TABLE amounts FINAL") // One file then has inserts with and without a retry.
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN zone")
	for id := range retryCount {
		f.query(lagging, formatInsert(id*insertCount/retryCount))
	}
	f.startNodes(holder)
	checkRows := func(step string) {
		holder.SyncBesideHeldInserts(t, "amounts")
		if actual, expected := f.query(holder, "SELECT count(), uniqExact(id) FROM amounts"), fmt.Sprintf("%d\t%[1]d", insertCount); actual != expected {
			t.Errorf("after %s: row count and distinct IDs %q, expected %q", step, actual, expected)
		}
	}
	holder.SyncBesideHeldInserts(t, "amounts")
	for _, insert := range f.runSalvage(2, "replay", "--all").Held {
		if insert.Reason != replay.MakeReasonList(replay.Equal) || insert.CanReplay {
			t.Errorf("insert %+v remains held, expected only those with a retry", insert)
		}
	}
	checkRows("the salvage")
	refusedCount := 0
	for id := range insertCount {
		// Only a fallback token, or the record of an earlier retry, tells this one from a new insert.
		if _, err := lagging.ExecuteWithRetries(t, client.Request{Query: formatInsert(id)}); err != nil {
			checkAmbiguousRetry(t, err)
			refusedCount++
		}
	}
	if refusedCount != expectedRefusedCount {
		t.Errorf("%d retries were refused, expected %d", refusedCount, expectedRefusedCount)
	}
	checkRows("the retries that follow the salvage")
}

func TestSalvageHoldsInsertAfterDropOfVaryingDefault(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, v UInt8 DEFAULT toYear(now()) > 2000) ENGINE = ReplicatedMergeTree ORDER BY id")
	const insert = `INSERT INTO amounts SETTINGS insert_shard_id = 1 FORMAT JSONEachRow {"id":1}`
	lagging.Kill()
	f.query(holder, insert)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN v")
	f.query(lagging, insert)
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "amounts")
	if rowCount := f.queryNumber(holder, "SELECT count() FROM amounts"); rowCount != 1 {
		t.Errorf("%d rows, expected 1", rowCount)
	}
	f.requireCommand("salvage list --reason unmatched", 2, "Held: 1 insert")
}
