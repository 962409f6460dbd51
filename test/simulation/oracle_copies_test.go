package simulation

import (
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// This file decides whether faults have destroyed a row. It counts the copies when a fault takes one, so that the
// product is still to blame if it deletes the last copy afterwards.

// reportLifetime bounds how long a leader can rely on a report that a fault has made false.
const reportLifetime = 10 * time.Second

// listRecoverableFiles returns the files of n from which the protocol must recover rows.
func (n *node) listRecoverableFiles() []namedFile {
	d := n.disk
	files, stagedFiles := d.listSalvagedFiles(), map[uint64]namedFile{}
	// A file whose removal only waits for a sync is no copy.
	isKept := map[uint64]bool{}
	if n.process != nil {
		for _, file := range n.machine.Inventory().ListFiles() {
			isKept[file.AttemptIDSum] = true
		}
		for _, staged := range n.machine.Inventory().ListStagedFiles() {
			isKept[staged.AttemptIDSum] = true
		}
	}
	isHeld := map[uint64]bool{}
	for name, records := range d.durableFiles {
		sum := describePart(records).AttemptIDSum
		if isHeld[sum] = n.process == nil || isKept[sum]; !isHeld[sum] {
			continue
		}
		if strings.HasSuffix(name, ".part") {
			files = append(files, namedFile{name, records})
		} else {
			stagedFiles[sum] = namedFile{name, records}
		}
	}
	// A staged file means something only beside its entry, and the other parts of that.
	for _, entry := range d.durableJournal.entries {
		if entry.Insert != nil && !slices.ContainsFunc(entry.Insert.Parts, func(part manifest.NewPart) bool { return !isHeld[part.AttemptIDSum] }) {
			for _, part := range entry.Insert.Parts {
				if staged := stagedFiles[part.AttemptIDSum]; !n.oracle.isReplayAfterVoid(staged.name, entry) {
					files = append(files, staged)
				}
			}
		}
	}
	return files
}

// isReplayAfterVoid reports whether a staged file has voided rows of entry under another ticket. Only its own entry could save it.
func (o *oracle) isReplayAfterVoid(stagedName string, entry *manifest.Entry) bool {
	staged, isStaged := inventory.ParseStagedFileName(stagedName)
	return isStaged && staged.Ticket != manifest.Ticket{Epoch: entry.Position.Epoch, Sequence: entry.Insert.TicketSequence} &&
		o.final.hasVoidAround(manifest.Range{Partition: staged.Partition, Min: entry.Position.Index, Max: entry.Position.Index})
}

// listRecoverableRows returns the rows of the disks other than that of excluded, which can be nil.
func (g *group) listRecoverableRows(excluded *node) map[rowKey][]*share {
	rows := map[rowKey][]*share{}
	for _, n := range g.nodes {
		if n == excluded {
			continue
		}
		for _, file := range n.listRecoverableFiles() {
			for _, record := range file.records {
				rows[record.key] = append(rows[record.key], record.share)
			}
		}
	}
	return rows
}

// countCopies records which attempts of the rows with the given keys are still on a disk.
func (o *oracle) countCopies(keys []rowKey) {
	if keys == nil {
		return
	}
	recoverable := o.listRecoverableRows(nil)
	for _, key := range keys {
		row := o.getRow(key)
		row.remaining, row.damagedAt = recoverable[key], o.now
	}
}

func listKeys(files []namedFile) (keys []rowKey) {
	for _, file := range files {
		for _, record := range file.records {
			keys = append(keys, record.key)
		}
	}
	return keys
}

// observeDiskChange follows a fault that has taken or returned files.
func (o *oracle) observeDiskChange(files []namedFile) { o.countCopies(listKeys(files)) }

// observeLossNoticed counts again the rows of the destroyed files that n no longer counts on. Until then, other
// copies may be deleted because of them.
func (o *oracle) observeLossNoticed(n *node) {
	var noticed []namedFile
	n.unnoticedLosses = slices.DeleteFunc(n.unnoticedLosses, func(lost namedFile) bool {
		if file, _ := inventory.ParseFileName(lost.name); n.process != nil && slices.Contains(n.machine.Inventory().ListFiles(), file) {
			return n.disk.files[lost.name] != nil
		}
		noticed, n.diskFaultAt = append(noticed, lost), o.now
		return true
	})
	o.observeDiskChange(noticed)
}

// mayHaveFalseReport reports whether a leader can, after startedAt, have believed that n holds what a fault has taken.
func (n *node) mayHaveFalseReport(startedAt time.Duration) bool {
	return len(n.unnoticedLosses) > 0 || n.diskFaultAt != 0 && n.diskFaultAt > startedAt-reportLifetime
}

// observeSalvaged follows the removal of replayed files. Faults can have taken both new copies since the replay began.
func (o *oracle) observeSalvaged(files []namedFile, startedAt time.Duration) {
	faultCount, unnoticed := 0, []rowKey{}
	for _, n := range o.nodes {
		if n.mayHaveFalseReport(startedAt) {
			faultCount, unnoticed = faultCount+1, append(unnoticed, listKeys(n.unnoticedLosses)...)
		}
	}
	o.countCopies(slices.DeleteFunc(listKeys(files), func(key rowKey) bool {
		damagedAt := o.getRow(key).damagedAt
		return faultCount < 2 || damagedAt == 0 || damagedAt < startedAt-reportLifetime && !slices.Contains(unnoticed, key)
	}))
}

// checkHolders checks that the same two replicas have journaled the commit of a, and hold shares.
func (o *oracle) checkHolders(shares []*share, a *attempt) {
	holderCount := 0
	for _, n := range o.nodes {
		isMissing := func(s *share) bool { return !n.disk.hasDurableShare(s) }
		if holderCount < 2 && (n.mayHaveFalseReport(a.startedAt) ||
			n.disk.durableJournal.contains(a.reply.Position) && !slices.ContainsFunc(shares, isMissing)) {
			holderCount++
		}
	}
	if holderCount < 2 {
		o.fail("%v was acknowledged at %s with %d durable holders", shares, a.reply.Position, holderCount)
	}
	var damaged []rowKey
	for _, s := range shares {
		if o.getRow(s.key).damagedAt != 0 {
			damaged = append(damaged, s.key)
		}
	}
	o.countCopies(damaged)
}

func (d *disk) hasDurableShare(s *share) bool {
	for _, records := range d.durableFiles {
		if records[0].partition == s.partition && slices.ContainsFunc(records, func(r insertRecord) bool { return r.share == s }) {
			return true
		}
	}
	return false
}

// isDestroyed reports whether faults have left no copy of the rows of saved, other than those of attempts that were dropped.
// A drop that the final history has logged keeps its effect after --abandon-ddl has removed it from the catalog.
func (o *oracle) isDestroyed(saved *share) bool {
	row := o.getRow(saved.key)
	return row.damagedAt != 0 && !slices.ContainsFunc(row.remaining, func(s *share) bool {
		return !o.isDropped(s) && !o.final.hasDroppedShare(s, saved.version)
	})
}

func (o *oracle) isDropped(s *share) bool {
	isDropped, _ := o.catalog.committed.getRowState(s, o.catalog.committed.version)
	return isDropped
}

// mayDestroyRows reports whether the faults may take the last copy of a row. Otherwise they spare those of the final history.
func (o *oracle) mayDestroyRows() bool {
	p := o.profile
	return p.manyDisks || p.loseRows || p.loseJournals || o.hasForked && !p.isScripted
}
