package catalog

import (
	"context"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica"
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

// observedHost calls beforeMissedGroup before it starts a group whose creation its node has missed.
type observedHost struct {
	Host
	beforeMissedGroup func()
}

func (h observedHost) StartGroup(tableUUID string, options replica.StartOptions) error {
	if options.HasMissedCreation {
		h.beforeMissedGroup()
	}
	return h.Host.StartGroup(tableUUID, options)
}

func TestMissedGroupStartsBeforeCatalogIsStored(t *testing.T) {
	c := startTestCluster(t, 1)
	config := c.catalogs["s1r3"].config
	c.mustExecute("s1r3", createTable)
	c.crashNode("s1r3")
	c.mustExecute("s1r1", "CREATE TABLE missed (a UInt8) ORDER BY a")
	for _, name := range []string{"s1r1", "s1r2"} { // Both then have the record of the start.
		c.mustExecute(name, "SYSTEM STOP MERGES missed")
	}
	logSizes := make(chan int64, 2)
	recordLogSize := func() {
		info, err := c.disks["s1r3"].Stat("/" + logFile)
		require.NoError(t, err)
		logSizes <- info.Size()
	}
	recordLogSize()
	config.FS, config.PeerClient, config.PeerServer = c.disks["s1r3"], c.Clients["s1r3"], c.Servers["s1r3"]
	config.Host = observedHost{config.Host, sync.OnceFunc(recordLogSize)}
	restarted, err := Open(config)
	require.NoError(t, err)
	c.catalogs["s1r3"] = restarted
	waitUntil(t, "the missed group starts", func() bool { return len(logSizes) == 2 })
	if expected, actual := <-logSizes, <-logSizes; actual != expected {
		t.Errorf("the log has grown from %d to %d bytes before the group has a journal", expected, actual)
	}
}

func TestCaughtUpDiskWithoutConfirmationHasMissedCreation(t *testing.T) {
	c := startTestCluster(t, 1)
	c.mustExecute("s1r3", createTable)
	waitUntil(t, "s1r3 is verified", func() bool { return c.catalogs["s1r3"].acceptor.Load().IsVerified })
	c.mustExecute("s1r3", "CREATE DATABASE last")
	c.crashNode("s1r3")
	require.NoError(t, c.disks["s1r3"].Remove("/"+confirmedFile))
	c.mustExecute("s1r1", "CREATE TABLE missed (a UInt8) ORDER BY a")
	c.startNode("s1r3")
	for _, table := range c.catalogs["s1r1"].ListTables() {
		var options replica.StartOptions
		waitUntil(t, "the group starts", func() (isStarted bool) {
			options, isStarted = c.getStartOptions("s1r3", table.UUID)
			return isStarted
		})
		if options.HasMissedCreation != (table.Name == "missed") {
			t.Errorf("table %s: started with %+v", table.Name, options)
		}
	}
}
