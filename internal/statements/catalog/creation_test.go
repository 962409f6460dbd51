package catalog

import (
	"context"
	"testing"
)

func TestOnlyUnstartedGroupHasMissedItsStart(t *testing.T) {
	c := startTestCluster(t, 3)
	c.mustExecute("s1r1", createTable)
	c.withLock(func() { c.unavailableShard = 2 })
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- c.execute(ctx, "s2r3", "CREATE TABLE unstarted (a UInt8) ORDER BY a") }()
	waitUntil(t, "s2r3 has both tables", func() bool { return len(c.catalogs["s2r3"].ListTables()) == 2 })
	cancel()
	t.Log("the interrupted CREATE TABLE returned", <-result)
	c.crashNode("s2r3")
	tables := c.startNode("s2r3").ListTables()
	if len(tables) != 2 {
		t.Fatalf("%d tables after the restart, expected 2", len(tables))
	}
	for _, table := range tables {
		if options, isStarted := c.getStartOptions("s2r3", table.UUID); !isStarted || options.HasMissedStart != (table.Name == "unstarted") {
			t.Errorf("table %s: started %t with %+v", table.Name, isStarted, options)
		}
	}
}
