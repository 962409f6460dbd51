package simulation

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// setDisk gives the stopped node another disk, whatever is lost by that.
func (n *node) setDisk(replacement *disk) {
	changed := slices.Concat(listFiles(n.disk.files), n.disk.listSalvagedFiles(), listFiles(replacement.files), replacement.listSalvagedFiles())
	if !slices.ContainsFunc(n.listNodes(), func(other *node) bool { return other != n && other.disk.catalog != nil }) {
		replacement.catalog = cmp.Or(replacement.catalog, n.disk.catalog) // Without any copy, there would be no table to check.
	}
	n.disk, n.generation, n.diskFaultAt = replacement, n.generation+1, n.now
	n.disk.hasLostVotes = n.profile.hasVoters
	n.diskFaultCount++
	n.oracle.observeDiskChange(changed)
}

// copyAsOld returns a copy of the disk that can later take its place.
func (d *disk) copyAsOld() *disk {
	backup := d.copyDurable()
	backup.state = oldDisk
	return backup
}

func (d *disk) copyWithoutJournal() *disk {
	damaged := d.copyDurable()
	damaged.eraseJournal()
	return damaged
}

// isHeldElsewhere reports whether the other disks have the rows of files that the final history has.
func (n *node) isHeldElsewhere(files ...namedFile) bool {
	elsewhere, isLost := n.listRecoverableRows(n), map[*share]bool{}
	for _, file := range files {
		for _, record := range file.records {
			isLost[record.share] = !slices.Contains(elsewhere[record.key], record.share)
		}
	}
	for s := range n.oracle.final.model.iterateShares {
		if isLost[s.share] {
			return false
		}
	}
	return true
}

func (n *node) replaceDisk(description string, createReplacement func() *disk) {
	hasOtherDamage := slices.ContainsFunc(n.nodes[:], func(other *node) bool {
		return other != n && (other.disk.state != intactDisk || other.disk.hasLostVotes)
	})
	if !n.profile.manyDisks && (hasOtherDamage || !n.isHeldElsewhere(listFiles(n.disk.files)...)) {
		return
	}
	n.log("the disk of %s is %s", names[n.replica], description)
	n.recordCoverage(description)
	n.restart()
	replacement := createReplacement()
	n.backUpDisk()
	n.setDisk(replacement)
}

func (n *node) eraseDisk() {
	if n.chance(0.7) {
		n.replaceDisk("erased", newDisk)
	} else {
		n.replaceDisk("left without its journal", func() *disk { return n.disk.copyWithoutJournal() })
	}
}

func (n *node) backUpDisk() { n.spareDisks = append(n.spareDisks, n.disk.copyAsOld()) }

func (n *node) returnSpareDisk() {
	if len(n.spareDisks) == 0 {
		return
	}
	spare, description := pick(n.random, n.spareDisks...), "an old copy"
	if spare.id != n.disk.id {
		description = "a replaced one"
	}
	n.replaceDisk(description, spare.copyDurable)
}

// forkWithout lets n fall behind, and then takes the registry and both other replicas from it, so that an operator
// continues its history with --assume-lost. Their disks return later.
func (n *node) forkWithout() {
	offset, lag := 1+n.random.IntN(2), n.randomDuration(2*time.Second)
	erased, absent := n.nodes[(n.replica+offset)%replicaCount], n.nodes[(n.replica+2*offset)%replicaCount]
	n.stopFor(lag)
	n.scheduleFault(lag, func() {
		n.log("%s continues with an empty %s, and without %s", names[n.replica], names[erased.replica], names[absent.replica])
		absent.stopFor(2*time.Second + n.getFaultDuration())
		erased.stopFor(0)
		erased.backUpDisk()
		erased.setDisk(newDisk())
		n.wipeRegistry("")
		n.commandRestore(replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(absent.replica)})
		n.scheduleFault(500*time.Millisecond, func() { n.restoreCatalog(0, true) })
		if n.profile.oldDisk && n.chance(0.5) {
			n.scheduleFault(2*time.Second+n.getFaultDuration(), erased.returnSpareDisk)
		}
	})
}

// loseJournals erases every journal, and in half of the cases the registry.
func (g *group) loseJournals() {
	if g.chance(0.5) {
		return // Otherwise few inserts would succeed.
	}
	g.log("all journals are lost")
	for _, n := range g.nodes {
		n.stopFor(g.randomDuration(time.Second))
		n.setDisk(n.disk.copyWithoutJournal())
	}
	if g.chance(0.5) {
		g.wipeRegistry("")
	}
	g.scheduleFault(time.Second, func() { pick(g.random, g.nodes[:]...).commandRestore(replication.RestoreCommand{FromParts: true}) })
}

func (n *node) listPartFiles() []namedFile {
	return slices.DeleteFunc(listFiles(n.disk.files), func(file namedFile) bool { return !strings.HasSuffix(file.name, ".part") })
}

// destroyFile removes a part file. A running process finds out when it next reads the file.
func (n *node) destroyFile(file namedFile) {
	n.log("%s loses %s", names[n.replica], file.name)
	n.disk.rename(file.name, "")
	n.disk.syncDirectory()
	n.diskFaultAt, n.lostFiles = n.now, append(n.lostFiles, file)
	n.diskFaultCount++
	n.oracle.observeDiskChange([]namedFile{file})
	if n.process != nil {
		n.unnoticedLosses = append(n.unnoticedLosses, file)
	}
}

func (n *node) losePart() {
	files := n.listPartFiles()
	if len(files) == 0 {
		return
	}
	if file := pick(n.random, files...); n.isHeldElsewhere(file) {
		n.recordCoverage("lost part")
		n.destroyFile(file)
		n.enqueueEvent(n.process, n.getFaultDuration(), n.checkFiles)
	}
}

// destroyRows removes each part file of nodes that has the rows of key.
func destroyRows(key rowKey, nodes ...*node) {
	for _, n := range nodes {
		for _, file := range n.listPartFiles() {
			if slices.ContainsFunc(file.records, func(r insertRecord) bool { return r.key == key }) {
				n.destroyFile(file)
			}
		}
	}
}

// loseRows destroys one row set of n on every replica, or on the others while n is down. An operator then gives it up.
func (n *node) loseRows() {
	files, others := n.listPartFiles(), slices.Delete(slices.Clone(n.nodes[:]), n.replica, n.replica+1)
	if len(files) == 0 {
		return
	}
	key := pick(n.random, pick(n.random, files...).records...).key
	if destroyRows(key, others...); n.chance(0.5) {
		destroyRows(key, n)
	} else {
		n.stopFor(time.Second + n.getFaultDuration())
	}
	for _, other := range n.nodes {
		other.commandRestore(replication.RestoreCommand{VoidMissing: true, Choice: keepUnproven})
	}
}

// returnLostFile copies a destroyed file from a backup into the parts directory.
func (n *node) returnLostFile() {
	if len(n.lostFiles) > 0 {
		n.restart()
		n.returnFile(pick(n.random, n.lostFiles...))
	}
}

func (n *node) returnFile(file namedFile) {
	n.log("%s gets %s back", names[n.replica], file.name)
	n.recordCoverage("returned file")
	n.disk.createFile(file.name, file.records)
	n.oracle.observeDiskChange([]namedFile{file})
}
