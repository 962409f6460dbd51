package ddl

import (
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// queueCatalog has the table t, which a cluster of format version 4 has created.
type queueCatalog struct {
	t       *testing.T
	state   *State
	version clusterformat.Version
}

func newQueueCatalog(t *testing.T, settingsClause string) *queueCatalog {
	c := &queueCatalog{t: t, state: NewState(), version: clusterformat.Version4}
	c.state.DigestKey = "key"
	require.NoError(t, c.execute("CREATE TABLE t (id UInt8) ORDER BY id "+settingsClause, 0))
	return c
}

func (c *queueCatalog) apply(statement sql.Statement) error {
	entry, err := Plan(c.state, Request{Statement: statement, UUID: "t", ShardCount: 2, FormatVersion: func() clusterformat.Version { return c.version }})
	if entry.Change != nil {
		c.state = c.state.Apply(entry.Change)
	}
	return err
}

func (c *queueCatalog) execute(text string, drainedVersion uint64) error {
	statement, err := sql.Parse(text)
	require.NoError(c.t, err)
	return c.apply(&AfterArchives{Statement: statement, DrainedVersions: map[string]uint64{"t": drainedVersion}})
}

func (c *queueCatalog) getTable() *schema.Table { return c.state.FindTableByUUID("t").Definition }

func (c *queueCatalog) requireQueue(isRequested, isPresent bool) {
	c.t.Helper()
	if table := c.getTable(); table.RequestsInsertQueue() != isRequested || table.HasInsertQueue() != isPresent {
		c.t.Fatalf("the queue is requested: %t, and present: %t, expected %t and %t", table.RequestsInsertQueue(), table.HasInsertQueue(), isRequested, isPresent)
	}
}

const enableQueue, disableQueue = "ALTER TABLE t MODIFY SETTING insert_queue = 1", "ALTER TABLE t MODIFY SETTING insert_queue = 0"

func TestQueueOfVersion4StaysPresentUntilDrained(t *testing.T) {
	c := newQueueCatalog(t, "")
	c.requireQueue(false, true)
	if err := c.execute(disableQueue, 0); !errors.Is(err, clusterformat.NotFinalizedError{RequiredVersion: clusterformat.Version5}) {
		t.Fatalf("error %v, expected a refusal before finalization", err)
	}
	require.NoError(t, c.execute(enableQueue, 0))
	c.requireQueue(true, true)
	if state := c.getTable().QueueState; state != schema.QueueUnrecorded {
		t.Fatalf("state %q is stored before finalization", state)
	}

	c.version = clusterformat.Version5
	require.NoError(t, c.execute(disableQueue, 0))
	outdatedVersion := c.getTable().Version
	require.NoError(t, c.execute(enableQueue, outdatedVersion))
	require.NoError(t, c.apply(&SetQueueState{TableUUID: "t", State: schema.QueueAbsent, DrainedVersion: c.getTable().Version}))
	c.requireQueue(true, true)
	require.NoError(t, c.execute(disableQueue, 0))
	require.NoError(t, c.apply(&SetQueueState{TableUUID: "t", State: schema.QueueAbsent, DrainedVersion: outdatedVersion}))
	c.requireQueue(false, true)
	require.NoError(t, c.apply(&SetQueueState{TableUUID: "t", State: schema.QueueAbsent, DrainedVersion: c.getTable().Version}))
	c.requireQueue(false, false)
}

func TestQueueIsEnabledAfterAllShardsHaveLoggedIt(t *testing.T) {
	c := newQueueCatalog(t, "SETTINGS insert_queue = 0")
	c.version = clusterformat.Version5
	require.NoError(t, c.execute("ALTER TABLE t RESET SETTING insert_queue", 0))
	c.requireQueue(false, false)
	earlierVersion := c.getTable().Version
	for range 2 {
		if _, isNeeded := errors.AsType[*QueueDrainNeededError](c.execute(enableQueue, earlierVersion)); !isNeeded {
			t.Fatalf("the queue is enabled in state %q after a drain at version %d", c.getTable().QueueState, earlierVersion)
		}
		require.NoError(t, c.apply(&SetQueueState{TableUUID: "t", State: schema.QueuePresent}))
	}
	require.NoError(t, c.execute(enableQueue, c.getTable().Version))
	c.requireQueue(true, true)
}

// A retry that overtook the queued copy would fill the new column from a field that the copy has skipped.
func TestAddColumnWaitsForQueue(t *testing.T) {
	c, statement := newQueueCatalog(t, "SETTINGS insert_queue = 1"), "ALTER TABLE t ADD COLUMN added UInt8"
	if _, isNeeded := errors.AsType[*QueueDrainNeededError](c.execute(statement, 0)); !isNeeded {
		t.Fatal("ADD COLUMN does not wait for the queue")
	}
	require.NoError(t, c.execute(statement, c.getTable().Version))
}
