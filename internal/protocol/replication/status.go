package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Status describes a replica to an operator.
type Status struct {
	State    State
	IsLeader bool
	Leader   int // -1 if none is known.
	// Reason says why the group refuses writes, as far as this replica knows. It is empty if it accepts them.
	Reason     string
	WaitingFor manifest.ReplicaSet
	// IsInSync: verified, applied up to the leader's committed position, holding every row that has had time
	// to arrive, and with no salvage pending.
	IsInSync      bool
	IsCaughtUp    bool // It has applied the log of a current leader.
	LastIndex     uint64
	LeaderIndex   uint64
	ActiveCount   int
	SalvageCount  int
	RegistryError string
	// DiskError says that the journal is stalled or unreadable. It is empty otherwise.
	DiskError string
}

// GetStatus returns the status. It is valid after TakeActions.
func (g *Group) GetStatus() Status {
	status := Status{
		State: g.getState(), IsCaughtUp: g.isCaughtUp(), Leader: -1, LastIndex: g.log.getLastIndex(), LeaderIndex: g.log.getLastIndex(),
		ActiveCount: g.getReachable().Len(), SalvageCount: g.salvage.pendingCount, RegistryError: g.registry.lastError,
		DiskError: g.describeDiskFault(),
	}
	refusal, isRefused := g.getRefusal(true)
	switch {
	case g.leadership != nil:
		status.IsLeader, status.Leader, status.ActiveCount = true, g.config.Replica, g.getActive().Len()
		if !isRefused {
			refusal, isRefused = g.getInsertRefusal()
		}
	case g.hint.process != 0 && g.hint.isLeader:
		status.Leader, isRefused = g.hint.replica, g.hint.isRegistryUnreachable
		refusal = refuse(errcode.TableIsReadOnly, "the leader cannot reach the coordination service")
		if !isRefused && g.manifest.IsUncertain {
			refusal, isRefused = g.refuseUncertain(), true
		} else if !isRefused && g.hint.isUnindexed {
			refusal, isRefused = refuse(errcode.TableIsReadOnly, "the leader has not read the block IDs of every part"), true
		}
	default:
		status.WaitingFor = g.election.waitingFor
	}
	if isRefused {
		status.Reason = refusal.Message
	}
	if g.formatError != nil {
		status.Reason = "this replica must be upgraded: " + g.formatError.Error()
	} else if f := g.following; f != nil && status.Leader >= 0 {
		status.LeaderIndex = max(status.LeaderIndex, f.leaderLast)
		status.IsInSync = status.State == Verified && g.isCaughtUp() && status.SalvageCount == 0 && !g.manifest.IsUncertain &&
			len(clipGaps(g.inventory.ListGaps(), max(g.fetches.FetchableIndex(), f.start.Index, f.verifiedAt))) == 0
	}
	return status
}

// AreMergesBehind reports whether the table has a fifth of the merge debt at which inserts are refused.
func (g *Group) AreMergesBehind() bool {
	return 5*g.CountMergeDebt() > g.config.Limits.MaxPartsInPartition
}

// DescribePartLimit returns a leader's refusal of inserts into the table, or into a partition that is at its part limit, or "".
func (g *Group) DescribePartLimit() (message string) {
	limit := g.getPartLimit()
	if refusal := limit.CheckMergeDebt(); g.leadership != nil && refusal != nil {
		return refusal.Message
	}
	if g.leadership != nil && g.inventory.GetLargestFileCount() >= limit.MaxPartCount {
		for partition := range g.manifest.Partitions {
			if _, refusal := limit.CheckPartCount(partition); refusal != nil && !manifest.IsQueuePartition(partition) {
				message = max(message, refusal.Message) // The same one in any map order.
			}
		}
	}
	return message
}

// GetReadableIndex returns the index of the snapshot that the served files form, up to which a read
// takes them. It fails if the replica must not answer even a stale read. It is valid after TakeActions.
func (g *Group) GetReadableIndex() (uint64, error) {
	name := g.config.Names[g.config.Replica]
	if g.state.Recovering {
		return 0, errcode.New(errcode.TableIsReadOnly, "replica %s is recovering its journal", name)
	}
	index := g.inventory.GetReadableIndex(g.manifest)
	if index >= max(g.state.ReadFloor, g.state.VisibilityChangedAt) {
		return index, nil
	}
	if index >= g.state.ReadFloor {
		return 0, errcode.New(errcode.AllReplicasAreStale, "replica %s holds the rows up to index %d, and has dropped, detached or attached rows at index %d",
			name, index, g.state.VisibilityChangedAt)
	}
	for part := range g.inventory.IterateMissing {
		return 0, errcode.New(errcode.NoReplicaHasPart, "replica %s lacks part %s", name, part.GetName(part.Partition))
	}
	return 0, errcode.New(errcode.AllReplicasAreStale, "replica %s has not applied its journal yet", name)
}

// IsRecovering reports whether the replica has lost its journal, and has not received it again.
func (g *Group) IsRecovering() bool { return g.state.Recovering }

// ListUnappliedEntries returns the journal's entries that the manifest lacks. After a restart they can include acknowledged inserts.
func (g *Group) ListUnappliedEntries() []*manifest.Entry { return g.log.getAfter(g.manifest.Index()) }

// GetAgreedTime returns the latest time that both the leader's clock and another replica's have reached,
// or false if this replica does not lead. One wrong clock therefore expires no rows.
func (g *Group) GetAgreedTime() (time.Time, bool) {
	l := g.leadership
	if l == nil || !l.isServing() {
		return time.Time{}, false
	}
	var peerTime int64
	for replica, progress := range l.followers {
		if replica != g.config.Replica && g.isResponsive(replica) {
			peerTime = max(peerTime, progress.report.UnixTime)
		}
	}
	return time.Unix(min(peerTime, g.clock.Wall.Unix()), 0), true
}
