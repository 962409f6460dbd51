package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func (x *table) attachPartition(bucket int, batches []int) {
	x.t.Helper()
	x.runDDL(fmt.Sprint("ALTER TABLE $table ATTACH PARTITION ", bucket))
	for _, batch := range batches {
		x.expected[makeRow(batch, bucket)] = true
	}
}

func listRemovalCases(suffix string, options ...insertOption) map[string]outageCase {
	batches := homedInEveryShard
	storeInFailedShard := func(x *table) { x.insertBatches(3, batches, append(options, setForeground)...) }
	return map[string]outageCase{
		"drop" + suffix: {
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.removePartition("DROP", 1)
				x.insertBatches(1, laterBatches, options...)
			},
			after: func(x *table) {
				x.verifyReplicas()
				x.insertBatches(3, batches, options...)
			},
		},
		"pending reload" + suffix: {
			before: func(x *table) {
				storeInFailedShard(x)
				x.removePartition("DROP", 1)
				x.verifyReplicas()
			},
			during: func(x *table) { x.handOffBatches(1, batches, options...) },
		},
		"drop between two pending attempts" + suffix: {during: func(x *table) {
			x.handOffBatches(1, batches, options...)
			x.removePartition("DROP", 0)
			x.insertBatches(1, batches, options...)
			x.insertBatches(2, batches, options...)
		}},
		"truncate with a pending retry" + suffix: {
			before: storeInFailedShard,
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.truncateTable()
				x.insertBatches(1, laterBatches, options...)
			},
		},
		"detach" + suffix: {
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.removePartition("DETACH", 1)
				x.insertBatches(1, laterBatches, options...)
			},
			after: func(x *table) {
				x.verifyReplicas()
				x.truncateTable()
				x.attachPartition(1, batches)
				x.verifyReplicas()
				x.insertBatches(3, batches, options...)
			},
		},
		"detach with a pending retry" + suffix: {
			before: storeInFailedShard,
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.removePartition("DETACH", 0)
			},
			after: func(x *table) {
				x.verifyReplicas()
				x.attachPartition(0, batches)
			},
		},
		// The acknowledgement promises the dropped partition, although the owner has the other one detached.
		"pending reload beside a detached partition" + suffix: {
			before: func(x *table) {
				storeInFailedShard(x)
				x.removePartition("DETACH", 0)
				x.removePartition("DROP", 1)
				x.verifyReplicas()
			},
			during: func(x *table) { x.handOffBatches(1, batches, options...) },
			after: func(x *table) {
				x.query(1, selectRows+sequential)
				x.attachPartition(0, batches)
			},
		},
	}
}

func TestPartitionCommandsCoverPendingInserts(t *testing.T) {
	t.Parallel()
	cases := listRemovalCases("")
	maps.Copy(cases, listRemovalCases(" without token", omitToken))
	cases["partition with only pending rows"] = outageCase{
		during: func(x *table) {
			x.handOffBatches(2, homedInFailedShard)
			x.removePartition("DETACH", 0)
			x.removePartition("DROP", 1)
		},
		after: func(x *table) {
			x.verifyReplicas()
			x.attachPartition(0, homedInFailedShard)
			x.requireRows()
		},
	}
	cases["drop table"] = outageCase{
		during: func(x *table) {
			x.handOffBatches(2, homedInEveryShard)
			x.runDDL("DROP TABLE $table")
			x.runDDL("CREATE TABLE $table " + defaultDefinition)
			clear(x.expected)
			x.insertBatches(1, laterBatches)
		},
	}
	startFixture(t, config.RestoreAuto).runCasesWithShardDown(cases)
}

// The shard with the pending inserts learns of the drop only after their home and owner have applied it.
func TestDropWhilePendingInsertsAreUnreachable(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreManual).createTable("events", "")
	x.insertBatches(1, homedInFailedShard[:2], setForeground)
	x.handOffToShard2()
	killNodes(x.getShard(2)...)
	x.query(1, "SYSTEM RESTORE REPLICA $table")
	x.query(3, "SYSTEM RESTORE REPLICA $table")
	x.removePartition("DROP", 1)
	x.insertBatches(1, homedInFailedShard[1:3])
	x.startNodes(x.Nodes...)
	x.verifyReplicas()
}

func listColumnCases(suffix string, options ...insertOption) map[string]outageCase {
	const definitionWithExtra = "(batch UInt32, bucket UInt8, value UInt64, extra UInt8) PARTITION BY bucket ORDER BY batch"
	batches := homedInEveryShard
	options = append(options, addField)
	return map[string]outageCase{
		"replaced column" + suffix: {
			definition: definitionWithExtra,
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.runDDL("ALTER TABLE $table DROP COLUMN extra, ADD COLUMN extra String DEFAULT toString(value)")
			},
			after: func(x *table) {
				x.verifyReplicas()
				x.requireDuplicates(batches, options...)
				x.requireResult("SELECT countIf(extra != toString(value)) FROM $table", "0")
			},
		},
		"pending retry after ADD COLUMN" + suffix: {
			before: func(x *table) {
				x.insertBatches(3, batches, options...)
				x.query(1, "ALTER TABLE $table ADD COLUMN extra UInt8")
			},
			during: func(x *table) { x.handOffBatches(1, batches, options...) },
			after:  (*table).requireNoConflict,
		},
		"pending reload after ADD COLUMN" + suffix: {
			before: func(x *table) {
				x.insertBatches(3, batches, options...)
				x.removePartition("DROP", 1)
				x.query(1, "ALTER TABLE $table ADD COLUMN extra UInt8")
			},
			during: func(x *table) { x.handOffBatches(1, batches, options...) },
		},
		"ADD COLUMN between two pending attempts" + suffix: {
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.insertBatches(1, laterBatches, options...)
				x.runDDL("ALTER TABLE $table ADD COLUMN extra UInt8")
				x.insertBatches(1, batches, options...)
				x.insertBatches(1, laterBatches, options...)
			},
			after: (*table).requireNoConflict,
		},
		"retry after DROP COLUMN of a pending insert" + suffix: {
			definition: definitionWithExtra,
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.runDDL("ALTER TABLE $table DROP COLUMN extra")
				// A detached insert stays pending, so the retry reaches the owner first.
				x.runDDL("ALTER TABLE $table DETACH PARTITION ALL")
			},
			after: func(x *table) { x.retryBeforeResolution(batches, options...) },
		},
		"retry after ADD COLUMN of a pending insert" + suffix: {
			during: func(x *table) {
				x.handOffBatches(2, batches, options...)
				x.runDDL("ALTER TABLE $table ADD COLUMN extra UInt8")
				x.runDDL("ALTER TABLE $table DETACH PARTITION ALL")
			},
			after: func(x *table) { x.retryBeforeResolution(batches, options...) },
		},
	}
}

// retryBeforeResolution retries batches while all partitions are detached, and then attaches those.
func (x *table) retryBeforeResolution(batches []int, options ...insertOption) {
	x.t.Helper()
	x.query(1, "SYSTEM SYNC REPLICA ON CLUSTER main $table")
	for _, batch := range batches {
		// The retry of a stored insert is refused.
		if _, err := x.getNode(3).ExecuteWithRetries(x.t, x.buildInsert(batch, options...)); err != nil {
			require.Contains(x.t, err.Error(), "ATTACH PARTITION")
		}
	}
	x.query(1, "ALTER TABLE $table ATTACH PARTITION ALL")
	x.requireNoConflict()
}

func TestColumnChangesCoverPendingInserts(t *testing.T) {
	t.Parallel()
	cases := listColumnCases("")
	maps.Copy(cases, listColumnCases(" without token", omitToken))
	cases["failing default"] = outageCase{during: func(x *table) {
		x.handOffBatches(2, homedInEveryShard)
		x.runDDL("ALTER TABLE $table ADD COLUMN ratio UInt64 DEFAULT intDiv(value, bucket)")
	}}
	cases["stopped merges"] = outageCase{
		before: func(x *table) { x.query(1, "SYSTEM STOP MERGES $table") },
		during: func(x *table) { x.handOffBatches(2, homedInEveryShard) },
	}
	cases["expired rows"] = outageCase{
		during: func(x *table) {
			x.handOffBatches(2, homedInEveryShard)
			x.runDDL("ALTER TABLE $table ADD COLUMN expiry DateTime DEFAULT toDateTime(if(bucket = 1, 1000, 4000000000))")
			x.runDDL("ALTER TABLE $table MODIFY TTL expiry")
			maps.DeleteFunc(x.expected, func(r row, _ bool) bool { return r.Bucket == 1 })
		},
		after: func(x *table) {
			x.getNode(1).WaitForResult(x.t, "SELECT countIf(bucket = 1) FROM "+x.name+sequential, "0")
		},
	}
	startFixture(t, config.RestoreAuto).runCasesWithShardDown(cases)
}

func TestBackupsCoverPendingAndDisplacedInserts(t *testing.T) {
	t.Parallel()
	const freeze, attach = "ALTER TABLE $table ON CLUSTER main FREEZE WITH NAME 'b'", "ALTER TABLE $table ON CLUSTER main ATTACH BACKUP 'b'"
	batches, cases := homedInEveryShard, map[string]outageCase{}
	for suffix, options := range map[string][]insertOption{"": nil, " without token": {omitToken}} {
		cases["freeze"+suffix] = outageCase{
			during: func(x *table) {
				x.handOffBatches(1, batches, options...)
				if _, err := x.getNode(1).Execute(x.t, x.buildRequest("ALTER TABLE $table FREEZE WITH NAME 'b'")); !client.IsRetryable(err) {
					x.t.Fatalf("FREEZE with pending inserts: error %v, expected a retryable one", err)
				}
			},
			after: func(x *table) {
				x.query(1, freeze)
				x.query(1, attach)
				x.requireRows()
				x.query(1, "TRUNCATE TABLE $table")
				x.query(1, attach)
				x.requireDuplicates(batches, options...)
			},
		}
		// The homes still have the assignments of the truncated rows.
		cases["load of rows that were reloaded into a named shard"+suffix] = outageCase{after: func(x *table) {
			named := append(slices.Clip(options), func(request *client.Request) { request.Settings["insert_shard_id"] = "1" })
			x.insertBatches(2, batches, options...)
			x.requireRows()
			x.truncateTable()
			x.insertBatches(1, batches, named...)
			x.query(1, freeze)
			x.query(1, attach)
			x.requireRows()
			x.query(1, "TRUNCATE TABLE $table")
			x.query(1, attach)
			x.requireDuplicates(batches, named...)
		}}
		cases["load beside a pending reload"+suffix] = outageCase{
			before: func(x *table) {
				x.insertBatches(3, batches, options...)
				x.insertBatches(2, laterBatches, options...)
				x.query(1, "OPTIMIZE TABLE $table FINAL")
				x.query(1, freeze)
				x.query(1, "TRUNCATE TABLE $table")
			},
			during: func(x *table) {
				x.handOffBatches(1, batches, options...)
				x.insertBatches(1, laterBatches[6:], options...)
			},
			after: func(x *table) { x.query(1, attach) },
		}
	}
	startFixture(t, config.RestoreAuto).runCasesWithShardDown(cases)
}
