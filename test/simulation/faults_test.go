package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// injectBurst injects several faults at nearly the same time, so that they also hit the recovery from each other.
func (g *group) injectBurst() {
	for range pick(g.random, 1, 1, 2, 3) {
		g.schedule(g.randomDuration(pick(g.random, time.Millisecond, 30*time.Millisecond)), g.injectFault)
	}
}

func (w *world) getFaultDuration() time.Duration {
	return w.randomDuration(pick(w.random, 50*time.Millisecond, time.Second, 6*time.Second))
}

func (g *group) injectFault() {
	if !g.hasFaults {
		return
	}
	n, p := pick(g.random, g.nodes[0], g.nodes[1], g.nodes[2], g.nodes[g.clients.leader]), g.profile
	faults := []func(){
		n.restart, n.pause, n.partition, n.partition, n.interruptAppend, n.cutRegistry, n.cutCatalog, n.jumpClock, n.commandRandomRestore,
	}
	for _, optional := range []struct {
		isEnabled bool
		inject    func()
	}{
		{p.wipe, g.deleteKeys}, {p.rollback, g.rollBack}, {p.silentRollback, g.rollBackSilently},
		{p.emptyDisk, n.eraseDisk}, {p.oldDisk, n.returnSpareDisk}, {p.oldDisk, n.backUpDisk}, {p.corruptPart, n.losePart},
		{p.assumeLost, n.forkWithout}, {p.assumeLost, n.commandRandomRestore}, {p.loseJournals, g.loseJournals},
		{p.slowNodes, n.starve}, {p.slowNodes, n.slowDownDisk}, {p.loseRows, n.loseRows}, {p.loseRows, n.returnLostFile},
	} {
		if optional.isEnabled {
			faults = append(faults, optional.inject, optional.inject)
		}
	}
	pick(g.random, faults...)()
}

// scheduleFault calls inject after delay, unless the faults have stopped by then.
func (w *world) scheduleFault(delay time.Duration, inject func()) {
	w.schedule(delay, func() {
		if w.hasFaults {
			inject()
		}
	})
}

func (n *node) restart() { n.stopFor(n.getFaultDuration()) }

func (n *node) stopFor(downtime time.Duration) {
	n.crash()
	n.schedule(downtime, func() {
		if n.process == nil {
			n.start()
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

func (n *node) cutCatalog() {
	until := n.now + n.getFaultDuration()
	n.log("%s cannot reach the catalog until %s", names[n.replica], until)
	*pick(n.random, &n.catalogDownUntil, &n.catalogDownUntil, &n.catalog.downUntil) = until
}

// jumpClock moves a wall clock. The clock orders epochs once two disks and the registry have forgotten one,
// so the schedules that can lose two disks keep their clocks.
func (n *node) jumpClock() {
	if !n.profile.damagesJournals() {
		latest := &n.oracle.latestTimes[n.replica]
		*latest, n.clockOffset = max(*latest, n.now+n.clockOffset), n.randomDuration(2*time.Hour)-time.Hour
	}
}

// notifyWatches lets the watch of each node notice a change of the registry, or not.
func (g *group) notifyWatches() {
	for _, n := range g.nodes {
		if p := n.process; g.chance(0.3) {
			n.enqueueEvent(p, g.getLatency(), func() { p.machine.HandleRegistryChange() })
		}
	}
}

// deleteKeys removes one key, one subtree or everything.
func (g *group) deleteKeys() {
	switch stored := g.registry.listKeys(); {
	case g.chance(0.2):
		g.wipeEtcd()
	case stored != nil && g.chance(0.2):
		g.wipeRegistry(pick(g.random, stored...).Key)
	default:
		g.wipeRegistry(pick(g.random, "", "", "log/", "checkpoint/", "replicas/", registry.ClaimKey, registry.HeadKey))
	}
	g.notifyWatches()
}

func (w *world) pickEtcdBackup() etcdBackup {
	history := w.etcd.history
	if len(history) == 0 {
		return w.backUpEtcd()
	}
	return history[len(history)-1-w.random.IntN(min(len(history), pick(w.random, 2, 6, len(history))))]
}

// rollBack restores a snapshot, or copies some or all keys of an earlier state back.
func (g *group) rollBack() {
	switch backup := g.pickEtcdBackup(); g.random.IntN(5) {
	case 0:
		g.copyKeysBack(backup, pick(g.random, 0.5, 1))
	case 1:
		g.wipeRegistry("")
		g.copyKeysBack(backup, 1)
	default:
		g.restoreEtcd(backup, false)
	}
	g.notifyWatches()
}

func (g *group) rollBackSilently() {
	g.restoreEtcd(g.pickEtcdBackup(), true)
	g.notifyWatches()
}

func (w *world) stopFaults() {
	w.log("the faults stop")
	w.hasFaults, w.lossRate, w.slowRate, w.mergeDelay, w.catalog.downUntil = false, 0, 0, time.Millisecond, 0
	for _, g := range w.groups {
		g.registry.afterWrite = nil
	}
	w.runFor(10 * time.Millisecond) // Lets a fault that has been triggered happen.
	for _, g := range w.groups {
		g.isCut, g.registry.downUntil = [replicaCount][replicaCount]bool{}, [replicaCount]time.Duration{}
		g.startNodes()
		for _, n := range g.nodes {
			n.catalogDownUntil, n.starvedUntil, n.serialSyncDuration = 0, 0, 0
			if n.finishMerge != nil {
				n.enqueueEvent(n.process, 3*time.Second, n.finishMerge) // A slow merge is a fault, and ends with the slow messages.
			}
		}
	}
}
