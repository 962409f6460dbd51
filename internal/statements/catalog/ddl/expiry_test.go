package ddl

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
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
