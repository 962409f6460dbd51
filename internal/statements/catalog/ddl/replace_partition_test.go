package ddl

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

const replacedUUID = "uuid1"

func newReplacementCatalog(t *testing.T) *testCatalog {
	return newTestCatalog(t, "CREATE TABLE t (day UInt8, x UInt8) PARTITION BY day ORDER BY tuple()", "CREATE TABLE source AS t")
}

func (c *testCatalog) executeStep(step sql.Statement) error {
	entry, err := Plan(c.state, Request{Statement: step})
	if entry.Change != nil {
		c.state = c.state.Apply(entry.Change)
	}
	return err
}

func (c *testCatalog) getReplacements() *schema.Replacements {
	return &c.state.FindTableByUUID(replacedUUID).Definition.Replacements
}

// beginReplacement returns the version of the replacement, whose ID is that of its partition.
func (c *testCatalog) beginReplacement(t *testing.T, id string) uint64 {
	require.NoError(t, c.executeStep(&BeginReplacement{Table: sql.TableName{Name: "t"}, Source: sql.TableName{Name: "source"}, Partition: sql.Partition{ID: id}, ID: id}))
	return c.getReplacements().FindPending(id).Version
}

func TestStatementDuringCopyRefusesReplacement(t *testing.T) {
	for statement, isRefused := range map[string]bool{
		"ALTER TABLE t DROP PARTITION 1": true, "TRUNCATE TABLE t": true, "ALTER TABLE source DROP PARTITION 1": true, "DROP TABLE source": true,
		"ALTER TABLE t DROP PARTITION 2": false, "ALTER TABLE source DROP PARTITION 2": false, "RENAME TABLE source TO other": false,
	} {
		c := newReplacementCatalog(t)
		version := c.beginReplacement(t, "1")
		require.NoError(t, c.execute(t, statement))
		if err := c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: "1"}); errcode.IsRetryable(err) != isRefused || c.getReplacements().IsHidden(version) != isRefused {
			t.Errorf("after %s: error %v, expected a refusal: %t", statement, err, isRefused)
		}
	}
}

func TestOnlyFinishedReplacementsAreShown(t *testing.T) {
	c := newReplacementCatalog(t)
	first, pending, last := c.beginReplacement(t, "1"), c.beginReplacement(t, "2"), c.beginReplacement(t, "3")
	for _, id := range []string{"3", "1"} {
		require.NoError(t, c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: id}))
	}
	abandoned := c.state.FindTableByUUID(replacedUUID).Definition.Version + 1
	forced := &Change{}
	forced.ForceGeneration(1, 7)
	c.state = c.state.Apply(forced)
	later := c.beginReplacement(t, "4")
	require.NoError(t, c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: "4"}))
	require.NoError(t, c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: "2", IsCanceled: true}))
	if c.getReplacements().FindPending("2") == nil {
		t.Error("a replacement was canceled although abandoned DDL can have finished it")
	}
	for version, isHidden := range map[uint64]bool{first: false, pending: true, last: false, abandoned: true, later: false} {
		if c.getReplacements().IsHidden(version) != isHidden {
			t.Errorf("the copy at version %d is hidden: %t, expected %t", version, !isHidden, isHidden)
		}
	}
}
