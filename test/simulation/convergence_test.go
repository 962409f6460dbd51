//go:build pending_port

package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	// recoveryTimeout is how long after the last fault the group may take to be whole and writable.
	recoveryTimeout = time.Minute
	// voidDelay is how long the operator waits before giving up rows that are on no disk.
	voidDelay = 12 * time.Second
	// idleTime is how long a converged group is watched for writes.
	idleTime = 6 * time.Second
)

// converge plays an operator who does only what the documentation asks, and then checks the end state.
func (w *world) converge() {
	start := w.now
	w.runFor(3 * time.Second) // The longest delay of a message or a transaction.
	isWritable := false
	w.waitUntil(start+recoveryTimeout, func() string {
		if w.isManual || w.profile.loseJournals {
			pick(w.random, w.nodes[:]...).commandRestore()
		}
		if w.diskFaultCount > 0 && w.now-start > voidDelay {
			w.callLeader(&replication.Request{Verify: true}, func(leader *node, _ replication.Reply) {
				w.schedule(500*time.Millisecond, func() { leader.submit(&replication.Request{VoidMissing: true}, func(replication.Reply) {}) })
			})
		}
		if !isWritable {
			w.attemptInsert(w.createInsert(), func(isDone bool) { isWritable = isWritable || isDone })
			return "no insert succeeds"
		}
		return w.findDivergence()
	})
	w.clients.isIdle = true
	w.waitUntil(w.now+convergenceTimeout, func() string {
		for _, n := range w.nodes {
			if staged := n.machine.Inventory().ListStagedFiles(); len(staged) > 0 {
				return fmt.Sprintf("%s keeps staged file %s", names[n.replica], staged[0].FileName())
			}
		}
		return w.findDivergence()
	})
	w.checkRows()
	w.checkIdleRestore()
}

// waitUntil runs the world until getProblem returns the empty string.
func (w *world) waitUntil(deadline time.Duration, getProblem func() string) {
	for problem := getProblem(); problem != ""; problem = getProblem() {
		if w.now > deadline {
			for _, n := range w.nodes {
				w.log("%s: %+v gaps %v", names[n.replica], n.machine.GetStatus(), n.machine.Inventory().ListGaps())
			}
			w.fail("no convergence: %s", problem)
		}
		w.runFor(time.Second)
	}
}

func (w *world) findDivergence() string {
	image := registry.ReadImage(w.registry.list())
	published, err := image.GetManifest()
	if err != nil {
		return err.Error()
	}
	if garbage := image.ListGarbage(&image.Layout, names[:]); len(garbage) > 0 {
		return "the registry keeps key " + garbage[0]
	}
	if w.clients.catalog.PlanGroupChange(tableUUID, published.Version) != nil {
		return "a DDL operation is not logged"
	}
	for replica, n := range w.nodes {
		n.checkFiles()
		state, files := n.machine.Manifest(), n.machine.Inventory()
		record, hasRecord := image.Records[names[replica]]
		_, isWhole := n.readServed(state.Index())
		fileCount := len(files.ListStagedFiles())
		for _, partition := range state.Partitions {
			fileCount += len(partition.Parts)
		}
		switch status := n.machine.GetStatus(); {
		case !status.IsInSync || !isWhole || len(files.ListGaps()) > 0:
			return fmt.Sprintf("%s is not in sync: %+v", names[replica], status)
		case state.Head != published.Head || state.GetDigest() != published.GetDigest():
			return names[replica] + " differs from the registry"
		case !hasRecord || record.DiskID != n.disk.id || len(record.Gaps) > 0:
			return "the record of " + names[replica] + " does not match its disk"
		case len(n.disk.files) != fileCount:
			return fmt.Sprintf("%s has other files than the expected parts: %s", names[replica], strings.Join(slices.Sorted(maps.Keys(n.disk.files)), " "))
		}
	}
	return ""
}

// checkRows checks that each replica holds every saved row once, and no refused one.
func (w *world) checkRows() {
	o := w.oracle
	// Salvage skips a partition with a drop, and a history derived from parts can bring dropped rows back.
	mayDiffer := func(partition string) bool {
		return o.isDropped[partition] && (w.profile.mayFork || slices.ContainsFunc(o.logged, func(s *loggedShare) bool { return s.isVoided }))
	}
	for _, n := range w.nodes {
		o.checkRead(n)
		shares, _ := n.readServed(n.machine.Manifest().Index())
		counts := map[rowKey]int{}
		for _, s := range shares {
			key := rowKey{s.block, s.partition}
			if counts[key]++; counts[key] > 1 {
				w.fail("%s holds block %x twice in partition %s", names[n.replica], s.block.ID[:2], s.partition)
			}
			if o.refused[s.attemptID] {
				w.fail("%s holds a refused attempt of block %x", names[n.replica], s.block.ID[:2])
			}
		}
		for _, i := range w.clients.inserts {
			for _, partition := range i.partitions {
				if key := (rowKey{i.block, partition}); o.saved[key] && counts[key] == 0 && !mayDiffer(partition) {
					w.fail("%s lacks the saved block %x in partition %s", names[n.replica], i.block.ID[:2], partition)
				}
			}
		}
	}
}

// checkIdleRestore checks that a restore of a healthy group completes, and that only merges write to the registry.
func (w *world) checkIdleRestore() {
	isVerified := false
	digest, writeCount := w.nodes[0].machine.Manifest().GetDigest(), w.registry.writeCount
	for _, n := range w.nodes {
		n.commandRestore()
	}
	w.runFor(idleTime)
	for _, n := range w.nodes {
		progress, _ := n.machine.GetRestoreProgress()
		isVerified = isVerified || progress.IsRecorded && len(progress.Missing)+len(progress.UnderReplicated) == 0
	}
	if !isVerified {
		w.fail("the restore of a healthy group does not complete")
	}
	if w.registry.writeCount != writeCount && w.nodes[0].machine.Manifest().GetDigest() == digest {
		w.recordCoverage("idle write")
	}
}
