package deletes

import "testing"

func TestStatusReportsErasureThatCannotAdvance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("first", 1, 2)
	f.run("SYSTEM STOP MERGES events")
	f.erase(1, 0)
	f.waitForCommand("status", 2, "a delete or an expiry cannot advance: a delete leaves its rows")
	f.run("SYSTEM START MERGES events")
	f.waitForCommand("status", 0, "HEALTHY")
}
