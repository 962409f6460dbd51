package replica

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// performDiskActions performs the actions that wait for the disk, under the watch of reportBlockedLeader.
func (g *group) performDiskActions(actions replication.Actions) error {
	if g.wasLeader {
		g.diskActionsStart.Store(int64(time.Since(g.host.startedAt)))
		defer g.diskActionsStart.Store(0)
	}
	if err := g.performFileActions(actions.Files); err != nil {
		return err
	}
	return g.writeJournal(actions.Journal)
}

// reportBlockedLeader tells the followers if the disk keeps this leader from handling events. It does not take the mutex.
func (g *group) reportBlockedLeader(now time.Time) {
	h, start := g.host, time.Duration(g.diskActionsStart.Load())
	if start != 0 && now.Sub(h.startedAt)-start >= replication.SlowDiskTime {
		h.links.send(g.id.Table, replication.CreateBlockedMessages(h.node.Replica, h.process))
	}
}
