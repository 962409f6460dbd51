//go:build pending_port

package simulation

import (
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func (w *world) scheduleFault(meanInterval time.Duration) {
	w.schedule(w.randomDuration(2*meanInterval), func() {
		// Faults come in bursts, so that they also hit the recovery from each other.
		for burst := pick(w.random, 1, 1, 2, 3); burst > 0 && w.hasFaults; burst-- {
			w.schedule(w.randomDuration(pick(w.random, time.Millisecond, 30*time.Millisecond)), w.injectFault)
		}
		if w.hasFaults {
			w.scheduleFault(meanInterval)
		}
	})
}

func (w *world) getFaultDuration() time.Duration {
	return w.randomDuration(pick(w.random, 50*time.Millisecond, time.Second, 6*time.Second))
}

func (w *world) injectFault() {
	if !w.hasFaults {
		return
	}
	n, p := pick(w.random, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[w.clients.leader]), w.profile
	faults := []func(){n.restart, n.pause, n.partition, n.partition, n.interruptAppend, n.cutRegistry, n.jumpClock, n.commandRestore}
	for _, optional := range []struct {
		isEnabled bool
		inject    func()
	}{
		{p.wipe, w.deleteKeys}, {p.rollback, w.rollBack}, {p.emptyDisk, n.eraseDisk}, {p.oldDisk, n.restoreOldDisk},
		{p.oldDisk, n.backUpDisk}, {p.corruptPart, n.losePart}, {p.assumeLost, n.commandRestore}, {p.loseJournals, w.loseJournals},
	} {
		if optional.isEnabled {
			faults = append(faults, optional.inject, optional.inject)
		}
	}
	pick(w.random, faults...)()
}

func (n *node) restart() {
	n.crash()
	n.schedule(n.getFaultDuration(), func() {
		if n.process == nil {
			n.start(false)
		}
	})
}

func (n *node) pause() {
	if n.process != nil {
		n.pausedUntil = n.now + n.getFaultDuration()
		n.log("%s is paused until %s", names[n.replica], n.pausedUntil)
	}
}

// partition cuts some of the node's links, in one direction or both.
func (n *node) partition() {
	duration, isWhole := n.getFaultDuration(), n.chance(0.5)
	for peer := range replicaCount {
		for _, link := range []*bool{&n.isCut[n.replica][peer], &n.isCut[peer][n.replica]} {
			if peer != n.replica && (isWhole || n.chance(0.5)) {
				*link = true
				n.schedule(duration, func() { *link = false })
			}
		}
	}
	n.log("the cut links are %v for %s", n.isCut, duration)
}

// interruptAppend arms a burst of faults for the moment at which the next entry reaches the registry, when
// replicas and registry are about to disagree.
func (n *node) interruptAppend() {
	n.registry.afterWrite = func() {
		leader := n.nodes[n.clients.leader]
		n.schedule(n.randomDuration(8*time.Millisecond), pick(n.random, leader.partition, leader.partition, leader.restart, leader.pause))
		for range n.random.IntN(4) {
			n.schedule(n.randomDuration(20*time.Millisecond), n.injectFault)
		}
	}
}

func (n *node) cutRegistry() {
	until, isGlobal := n.now+n.getFaultDuration(), n.chance(0.5)
	n.log("the registry is down until %s, for all: %t", until, isGlobal)
	for replica := range replicaCount {
		if isGlobal || replica == n.replica {
			n.registry.downUntil[replica] = until
		}
	}
}

// jumpClock moves a wall clock. The clock orders epochs once two disks and the registry have forgotten one,
// so the schedules that can lose two disks keep their clocks.
func (n *node) jumpClock() {
	if p := n.profile; !p.emptyDisk && !p.oldDisk && !p.loseJournals {
		n.clockOffset = n.randomDuration(2*time.Hour) - time.Hour
	}
}

func (n *node) commandRestore() {
	p, command := n.process, &replication.RestoreCommand{FromParts: n.profile.loseJournals}
	if n.profile.assumeLost && n.hasFaults {
		command.AssumeLost = manifest.ReplicaSet(0).With(n.random.IntN(replicaCount))
	}
	n.log("restore command at %s: %+v", names[n.replica], command)
	n.deliver(p, func() { p.machine.SetRestoreCommand(command) })
	n.enqueueEvent(p, 2*time.Second, func() { p.machine.SetRestoreCommand(nil) })
	n.submit(&replication.Request{Verify: true}, func(replication.Reply) {})
}

// mayLoseData reports whether the other disks hold everything that was promised. No protocol survives more.
func (n *node) mayLoseData() bool {
	if n.profile.mayFork {
		return n.diskFaultCount == 0
	}
	return n.oracle.isHeldElsewhere(n)
}

func (n *node) replaceDisk(description string, change func()) {
	if !n.mayLoseData() {
		return
	}
	n.log("the disk of %s is %s", names[n.replica], description)
	n.recordCoverage(description)
	n.restart()
	change()
	n.generation, n.diskFaultAt = n.generation+1, n.now
	n.diskFaultCount++
}

func (n *node) eraseDisk() {
	if n.chance(0.7) {
		n.replaceDisk("erased", func() { n.disk = newDisk() })
	} else {
		n.replaceDisk("left without its journal", func() { n.disk.eraseJournal() })
	}
}

func (n *node) backUpDisk() { n.backups = append(n.backups, n.disk.copyDurable()) }

func (n *node) restoreOldDisk() {
	if len(n.backups) > 0 {
		n.replaceDisk("an old copy", func() { n.disk = pick(n.random, n.backups...).copyDurable() })
	}
}

// losePart destroys one part file under a running process, which finds out when it next reads the file.
func (n *node) losePart() {
	fileNames := slices.Sorted(maps.Keys(n.disk.files))
	if len(fileNames) == 0 {
		return
	}
	name := pick(n.random, fileNames...)
	_, isPart := inventory.ParseFileName(name)
	if isPart && !slices.ContainsFunc(n.disk.files[name], func(s share) bool { return !n.oracle.isShareHeldElsewhere(n, s.attemptID) }) {
		n.log("%s loses %s", names[n.replica], name)
		n.recordCoverage("lost part")
		n.disk.rename(name, "")
		n.disk.syncDirectory()
		n.diskFaultAt = n.now
		n.enqueueEvent(n.process, n.getFaultDuration(), n.checkFiles)
	}
}

func (w *world) loseJournals() {
	if w.diskFaultCount > 0 || !w.clients.hasGroupStarted {
		return
	}
	w.diskFaultCount++
	w.log("all journals are lost")
	w.oracle.journalsLostAt = w.now
	clear(w.oracle.refused)
	for _, n := range w.nodes {
		n.restart()
		n.disk.eraseJournal()
		n.generation++
	}
}

func (w *world) stopFaults() {
	w.log("the faults stop")
	w.hasFaults, w.lossRate, w.slowRate, w.registry.afterWrite = false, 0, 0, nil
	w.runFor(10 * time.Millisecond) // Lets a fault that has been triggered happen.
	w.isCut, w.registry.downUntil = [replicaCount][replicaCount]bool{}, [replicaCount]time.Duration{}
	for _, n := range w.nodes {
		if n.process == nil {
			n.start(false)
		} else if n.finishMerge != nil {
			n.enqueueEvent(n.process, 3*time.Second, n.finishMerge) // A slow merge is a fault, and ends with the slow messages.
		}
	}
}
