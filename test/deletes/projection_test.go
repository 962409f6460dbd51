package deletes

import "testing"

// The holder returns with the states of an abandoned delete, after another has removed equally many rows.
func TestProjectionForgetsAbandonedDelete(t *testing.T) {
	t.Parallel()
	const materialize = "ALTER TABLE events MATERIALIZE PROJECTION users SETTINGS mutations_sync = 1"
	f := startFixture(t, 1)
	f.run("ALTER TABLE events ADD PROJECTION users (SELECT sum(user_id))")
	f.save("a", 1, 2, 4)
	holder, _ := f.abandonDelete(materialize)
	f.erase(2, 1)
	f.startNodes(holder)
	f.waitForCommand("restore --abandon-ddl", 0, "")
	f.node = holder
	f.erase(0, 2)
	f.run(materialize)
	f.expectResult("SELECT sum(user_id) FROM events SETTINGS read_scope = 'replica', force_optimize_projection = 1", "10")
}
