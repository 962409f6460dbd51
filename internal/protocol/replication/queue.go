package replication

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const waitingForSeparator = "; waiting for "

// MayLackOnlyReplica reports whether err can be from a Reply with LacksOnlyReplica. Only its text survives a relay.
func MayLackOnlyReplica(err error) bool {
	return errcode.Is(err, errcode.TableIsReadOnly) && strings.Contains(err.Error(), waitingForSeparator)
}

// Dequeue removes the parts of an insertqueue.Plan with the position PlannedAt.
type Dequeue struct {
	manifest.Dequeue
	PlannedAt manifest.Position `cbor:"10,keyasint"`
}

func (g *Group) proposeDequeue(id uint64, request *Dequeue) {
	switch {
	case g.manifest.IsUncertain:
		g.reply(id, g.refuseUncertain())
	case !insertqueue.CanDequeue(g.manifest, request.PlannedAt, &request.Dequeue):
		g.reply(id, refuse(errcode.TableIsReadOnly, "the history does not have the queued parts of position %s", request.PlannedAt))
	default:
		g.propose(&manifest.Entry{Dequeue: &request.Dequeue}, waiter{id: id})
		g.leadership.proposals.dequeueIndex = g.leadership.proposals.tip.Position.Index
	}
}

// mayDequeue reports whether an entry that is proposed, but not applied, can remove parts of partitionID from the insert queue.
func (g *Group) mayDequeue(partitionID string) bool {
	return manifest.IsQueuePartition(partitionID) && g.leadership.proposals.dequeueIndex > g.manifest.Index()
}

// ListBacklogs returns the insert queue of the applied history. It is valid after TakeActions.
func (g *Group) ListBacklogs() []insertqueue.Backlog {
	if !g.hasBacklog() {
		return nil
	}
	return insertqueue.ListBacklogs(g.manifest)
}

// ReportQueue accompanies a snapshot of shard up to snapshotIndex. It is valid after TakeActions.
func (g *Group) ReportQueue(shard int, snapshotIndex uint64) *insertqueue.Report {
	return insertqueue.NewReport(shard, g.manifest, snapshotIndex, g.hasBacklog())
}

func (g *Group) hasBacklog() bool { return g.inventory.GetTotals().Queued.PartCount > 0 }
