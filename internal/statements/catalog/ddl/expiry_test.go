package ddl

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestPeriodicExpiryNeedsTheTTLThatTheLeaderHasExamined(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (time DateTime) ENGINE = MergeTree ORDER BY time TTL time + INTERVAL 1 DAY")
	first := findDefinition(c, "t").Definition
	require.NoError(t, c.execute(t, "ALTER TABLE t MODIFY TTL time + INTERVAL 2 DAY"))
	require.NoError(t, c.execute(t, "ALTER TABLE t MODIFY TTL time + INTERVAL 1 DAY"))
	for examinedVersion, isExpected := range map[uint64]bool{first.Version: false, findDefinition(c, "t").Definition.Version: true} {
		entry, err := Plan(c.state, Request{Statement: &ExpireRows{TableUUID: first.UUID, UnixTime: 1_800_000_000, IsPeriodic: true, ExaminedVersion: examinedVersion}})
		if hasExpiry := entry.Change != nil && entry.Change.Delete != nil; err != nil || hasExpiry != isExpected {
			t.Errorf("ExaminedVersion %d: an expiry is planned: %t, error %v, expected %t", examinedVersion, hasExpiry, err, isExpected)
		}
	}
}

const expiringTable = "CREATE TABLE t (p UInt32, level Enum8('debug' = 1, 'error' = 2), time DateTime) ENGINE = MergeTree PARTITION BY p ORDER BY p " +
	"TTL time + toIntervalDay(if(level > 'debug', 365, 7))"

func (c *testCatalog) expireRows(partitionID string) error {
	entry, err := Plan(c.state, Request{Statement: &ExpireRows{TableUUID: findDefinition(c, "t").Definition.UUID, PartitionID: partitionID, UnixTime: 1_800_000_000}})
	if err == nil {
		c.state = c.state.Apply(entry.Change)
	}
	return err
}

func TestNoExpiryFollowsStopMerges(t *testing.T) {
	c := newTestCatalog(t, expiringTable, "SYSTEM STOP MERGES t")
	require.Contains(t, fmt.Sprint(c.expireRows("")), "STOP MERGES")
	require.NoError(t, c.execute(t, "SYSTEM START MERGES t"))
	require.NoError(t, c.expireRows(""))
}

func TestColumnOfTTLKeepsItsValuesUnlessTTLIsRestated(t *testing.T) {
	c := newTestCatalog(t, expiringTable, "ALTER TABLE t MODIFY COLUMN level Enum8('debug' = 1, 'error' = 2, 'fatal' = 3)")
	for _, command := range []string{"MODIFY COLUMN level String", "MODIFY COLUMN time DateTime64(3)"} {
		require.Contains(t, fmt.Sprint(c.execute(t, "ALTER TABLE t "+command)), "the TTL reads the column")
	}
	require.NoError(t, c.execute(t, "ALTER TABLE t REMOVE TTL, MODIFY COLUMN level String, MODIFY TTL time + toIntervalDay(if(level = 'debug', 7, 365))"))
}

func TestUnfinishedExpiriesFitOneLogEntry(t *testing.T) {
	c := newTestCatalog(t, expiringTable)
	table := findDefinition(c, "t")
	const detachedCount = 30_000 // About 510 KB in each expiry.
	for index := range uint64(detachedCount) {
		table.Definition.Version++
		table.Operations = append(table.Operations, manifest.PartitionOperation{Version: table.Definition.Version, Kind: manifest.DetachPartition, Partition: fmt.Sprint(20_000_000 + index)})
	}
	for _, id := range []string{"1", "2", "20000005"} {
		require.NoError(t, c.expireRows(id))
	}
	if pending := findDefinition(c, "t").Definition.Deletes.Pending; deletion.GetStartVersion(pending[0], "1") != 0 || deletion.GetStartVersion(pending[2], "20000005") == 0 {
		t.Errorf("the expiries are %+v, expected that only the last spares rows", pending)
	}
	require.NoError(t, c.expireRows(""))
	require.NoError(t, c.execute(t, "ALTER TABLE t DETACH PARTITION 1"))
	require.Contains(t, fmt.Sprint(c.expireRows("")), "with its unfinished deletes")

	// Format 4 has recorded all detached partitions in the expiries of one.
	table = findDefinition(c, "t")
	pending := table.Definition.Deletes.Pending
	for index := range 3 {
		pending[index].Expiry = pending[3].Expiry
	}
	if sizeBytes := len(table.BuildGroupTable(1).Definition); sizeBytes > maximumDefinitionBytesWithDeletes {
		t.Errorf("the definition for the log has %d bytes", sizeBytes)
	}
}

func TestEnumOfReplacingTableKeepsItsOrder(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (id UInt8, version UInt8, levels Array(Enum8('b' = 1, 'a' = 2))) ENGINE = ReplacingMergeTree(version) ORDER BY id",
		"ALTER TABLE t MODIFY COLUMN levels Array(Enum8('b' = 1, 'a' = 2, 'c' = 3))")
	require.Contains(t, fmt.Sprint(c.execute(t, "ALTER TABLE t MODIFY COLUMN levels Array(String)")), "among equal versions")
}

// It is correct to give the shard a definition that fits. The test requires the size of the known issue.
func TestExpectedFailureExpiriesOfFormat4ExceedLogEntry(t *testing.T) {
	table, versions := findDefinition(newTestCatalog(t, expiringTable), "t"), schema.DetachVersions{}
	for index := range uint64(15_000) {
		versions[fmt.Sprintf("%032x", index)] = index + 1
	}
	expiry := schema.Delete{Expiry: &schema.Expiry{DetachVersions: versions}}
	table.Definition.Deletes.Pending = []schema.Delete{expiry, expiry}
	if sizeBytes := len(table.BuildGroupTable(1).Definition); sizeBytes <= 1<<20 {
		t.Errorf("the definition for the log has only %d bytes: remove the known issue", sizeBytes)
	}
}
