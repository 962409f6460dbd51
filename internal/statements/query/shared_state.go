package query

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// tableReads makes all references of a statement to one table see one state of each target. The reads of a statement
// run one after another, so a read finds the pins of all earlier ones. execution.mutex guards the fields.
type tableReads struct {
	definition     *schema.Table
	referenceCount int
	pins           map[string]pinnedState // By target.name.
}

// snapshotState identifies the rows of a snapshot on any replica. See part.Snapshot.
type snapshotState struct {
	Index, RowDigest, TableVersion uint64
}

func (s *snapshotState) hasEqualRows(other *snapshotState) bool {
	return s.RowDigest == other.RowDigest && s.TableVersion == other.TableVersion
}

// pinnedState is what a statement has consumed of one target. It is zero if that is nothing.
type pinnedState struct {
	nodeName string
	state    *snapshotState
	lease    *lease
	// isFromShard says that the target is a node that no earlier reference has read by name, so it can still be skipped.
	isFromShard bool
	// skipCause, instead of the other fields, says why skip_unavailable_shards has omitted the target.
	skipCause error
}

// findSharedReads returns the reads of the table tableUUID, or nil if the statement has only one reference to it. That
// is unknown while subqueries run during planning. The caller holds x.mutex.
func (x *execution) findSharedReads(tableUUID string) *tableReads {
	if reads := x.readsByUUID[tableUUID]; !x.isPlanned || reads.referenceCount > 1 {
		return reads
	}
	return nil
}

// finishPlanning releases the leases on tables that only one subquery has read.
func (x *execution) finishPlanning() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isPlanned = true
	for _, reads := range x.readsByUUID {
		for _, pin := range reads.pins {
			if reads.referenceCount == 1 && pin.lease != nil {
				pin.lease.release()
			}
		}
	}
}

// loadPin restricts t to the state that earlier reads have consumed. It returns those of nodeNames to try, in order.
func (t *target) loadPin(nodeNames []string) []string {
	if t.sharedReads == nil {
		return nodeNames
	}
	t.mutex.Lock()
	pin, err := t.findPin(nodeNames)
	t.mutex.Unlock()
	t.pin = pin
	if err := cmp.Or(err, pin.skipCause); err != nil {
		t.failures = append(t.failures, err)
		return nil
	}
	if index := slices.Index(nodeNames, t.pin.nodeName); index > 0 {
		return slices.Concat(nodeNames[index:index+1], nodeNames[:index], nodeNames[index+1:])
	}
	return nodeNames
}

// findPin returns the pin of t. Without one, a node takes that of its shard, and a shard that of the first of nodeNames that
// has a state. It fails if those nodes have shown different states. The caller holds t.mutex.
func (t *target) findPin(nodeNames []string) (pinnedState, error) {
	pins := t.sharedReads.pins
	pin, isPinned := pins[t.name]
	if isPinned {
		return pin, nil
	}
	if t.name != t.shardName {
		pin = pins[t.shardName]
		pin.isFromShard = true
		return pin, nil
	}
	for _, nodeName := range nodeNames {
		switch nodePin := pins[formatNodeTarget(nodeName)]; {
		case nodePin.state == nil:
		case pin.state == nil:
			pin = nodePin
		case !pin.state.hasEqualRows(nodePin.state):
			return pin, errcode.New(errcode.AllReplicasAreStale,
				"an earlier reference to the table has read different states on %s and %s; retry the query", pin.nodeName, nodeName)
		}
	}
	return pin, nil
}

// storePin records pin for later reads, and releases the lease that it replaces.
func (t *target) storePin(pin pinnedState) {
	if t.sharedReads == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.sharedReads.pins[t.name].lease; previous != nil && previous != pin.lease {
		previous.release()
	}
	t.sharedReads.pins[t.name] = pin
}

// prepareLease sets a.lease if the statement can read the table again.
func (a *attempt) prepareLease() (err error) {
	switch t := a.target; {
	case t.pin.nodeName == a.nodeName:
		a.lease = t.pin.lease
	case t.sharedReads != nil:
		a.lease, err = t.acquireLease(a.ctx, a.nodeName)
		a.ownsLease = err == nil
	}
	return err
}

// pinSnapshot passes the state and the lease of a to the statement, which is about to consume the result of a.
func (a *attempt) pinSnapshot() {
	a.target.storePin(pinnedState{nodeName: a.nodeName, state: new(a.pollStatus().State), lease: a.lease})
	a.ownsLease = false
}

// openSnapshot returns the snapshot of the fragment's lease, or else a new one.
func (r *fragmentRun) openSnapshot(ctx context.Context) (*part.Snapshot, error) {
	f, leases := r.fragment, &r.executor.leases
	if snapshot := leases.acquireSnapshot(f.LeaseID, nil); snapshot != nil {
		return snapshot, nil
	}
	snapshot, err := r.executor.config.OpenSnapshot(ctx, f.Source.Table.UUID, r.addPartitionFilter(f.getReadOptions()))
	if err != nil {
		return nil, err
	}
	return leases.acquireSnapshot(f.LeaseID, snapshot), nil
}

// recordState adds the state of snapshot to the status. It fails unless that matches fragment.ExpectedState.
func (r *fragmentRun) recordState(snapshot *part.Snapshot) error {
	actual := &snapshotState{Index: snapshot.Index, RowDigest: snapshot.RowDigest, TableVersion: snapshot.Table.Version}
	expected := r.fragment.ExpectedState
	if expected != nil && !actual.hasEqualRows(expected) {
		return errcode.New(errcode.AllReplicasAreStale,
			"the replica cannot reproduce the state at index %d, which an earlier reference to the table has read; retry the query", expected.Index)
	}
	r.state.Store(actual)
	r.isStale.Store(snapshot.Stale && expected == nil) // The earlier read has reported the staleness of this state.
	// A read that forbids stale data waits for salvage. It lacks only what an operator has given up, on disks that have not returned.
	r.mayLackRows.Store(snapshot.MayLackRows && r.fragment.Session.Settings.GetStaleReads() != settings.StaleReadsNever)
	return nil
}
