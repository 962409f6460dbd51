package ddl

import (
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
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

func (c *testCatalog) getCopyVisibility(version uint64, partitionID string) manifest.Visibility {
	return c.state.FindTableByUUID(replacedUUID).BuildGroupTable(1).GetVisibility(manifest.MakeCopyPartition(version, partitionID), version)
}

func TestUnfinishedReplacementLeavesNoDetachedCopy(t *testing.T) {
	for name, end := range map[string]func(*testCatalog) error{
		"canceled": func(c *testCatalog) error {
			return c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: "1", IsCanceled: true})
		},
		"overtaken": func(c *testCatalog) error {
			later := &BeginReplacement{Table: sql.TableName{Name: "t"}, Source: sql.TableName{Name: "source"}, Partition: sql.Partition{ID: "1"}, ID: "later"}
			return errors.Join(c.executeStep(later), c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: later.ID}))
		},
	} {
		for _, detach := range []string{"ALTER TABLE t DETACH PARTITION 1", "ALTER TABLE t DETACH PARTITION ALL"} {
			c := newReplacementCatalog(t)
			version := c.beginReplacement(t, "1")
			require.NoError(t, c.execute(t, detach))
			require.NoError(t, end(c))
			table := c.state.FindTableByUUID(replacedUUID)
			if visibility := c.getCopyVisibility(version, "1"); visibility != manifest.Dropped || len(table.CanceledCopies) > 0 {
				t.Errorf("%s after %s: the copy has visibility %d, expected %d; canceled copies %v", name, detach, visibility, manifest.Dropped, table.CanceledCopies)
			}
			if visibility := table.BuildGroupTable(1).GetVisibility("1", 1); visibility != manifest.Detached {
				t.Errorf("%s after %s: the old rows have visibility %d, expected %d", name, detach, visibility, manifest.Detached)
			}
		}
	}
}

func TestCanceledCopyOfEarlierReleaseIsDropped(t *testing.T) {
	for _, isAttached := range []bool{false, true} {
		c := newReplacementCatalog(t)
		shownVersion := c.beginReplacement(t, "1")
		require.NoError(t, c.executeStep(&EndReplacement{TableUUID: replacedUUID, ID: "1"}))
		version := c.beginReplacement(t, "1")
		require.NoError(t, c.execute(t, "ALTER TABLE t DETACH PARTITION 1"))
		entry, err := Plan(c.state, Request{Statement: &EndReplacement{TableUUID: replacedUUID, ID: "1", IsCanceled: true}})
		require.NoError(t, err)
		// Release 81409328 has only the drop.
		entry.Change.Operations[replacedUUID] = slices.DeleteFunc(entry.Change.Operations[replacedUUID], isDetachOrAttach)
		c.state = c.state.Apply(entry.Change)
		expectedVisibility := manifest.Detached
		if isAttached {
			expectedVisibility = manifest.Visible
			require.NoError(t, c.execute(t, "ALTER TABLE t ATTACH PARTITION 1"))
		}
		require.NoError(t, c.execute(t, "ALTER TABLE t ADD COLUMN y UInt8"))
		if copies := c.state.FindTableByUUID(replacedUUID).CanceledCopies; len(copies) != 1 || c.getCopyVisibility(version, "1") != expectedVisibility {
			t.Fatalf("attached %t: canceled copies %v, expected one with rows", isAttached, copies)
		}
		require.NoError(t, c.executeStep(&DropCanceledCopies{TableUUID: replacedUUID}))
		if copies := c.state.FindTableByUUID(replacedUUID).CanceledCopies; len(copies) != 0 || c.getCopyVisibility(version, "1") != manifest.Dropped {
			t.Errorf("attached %t: canceled copies %v after the repair, expected none, and no rows", isAttached, copies)
		}
		if visibility := c.getCopyVisibility(shownVersion, "1"); visibility != expectedVisibility {
			t.Errorf("attached %t: the finished copy has visibility %d, expected %d", isAttached, visibility, expectedVisibility)
		}
	}
}
