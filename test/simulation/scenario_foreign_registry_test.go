package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var foreignRegistryScenarios = []scenario{
	{name: "registry-of-other-table", run: runRegistryOfOtherTable},
	{name: "registry-of-other-table-and-restart", run: runRegistryOfOtherTableAndRestart},
	{name: "registry-of-other-table-with-later-record", run: runRegistryOfOtherTableWithLaterRecord},
	{name: "registry-of-clone", run: runRegistryOfClone},
	{name: "registry-of-diverged-clone-and-restart", run: runRegistryOfDivergedCloneAndRestart},
	{name: "registry-of-idle-clone-and-restart", run: runRegistryOfIdleCloneAndRestart},
	{name: "registry-of-active-clone-and-restart", run: runRegistryOfActiveCloneAndRestart},
	{name: "registry-of-forced-table-and-restart", run: runRegistryOfForcedTableAndRestart},
	{name: "registry-of-clone-shows-old-disks", run: runRegistryOfCloneShowsOldDisks},
	{name: "own-registry-ahead-of-old-disks", run: runOwnRegistryAheadOfOldDisks},
	{name: "untouched-registry-of-clone", run: runUntouchedRegistryOfClone},
	{name: "untouched-registry-of-clone-and-restart", run: runUntouchedRegistryOfCloneAndRestart},
}

// copyForeignRegistry writes the keys of another group, which has continued base in a higher epoch than this group has.
// laterEntries follow its epoch start.
func (s *script) copyForeignRegistry(base *manifest.Manifest, laterEntries ...*manifest.Entry) {
	image := s.readImage()
	epoch := manifest.NextEpoch(image.HighestEpoch, time.Time{}, 0, 0)
	start := &manifest.Entry{EpochStart: &manifest.EpochStart{Disks: image.Disks}}
	start.AssignPosition(base.Head, epoch)
	entries := append([]*manifest.Entry{start}, laterEntries...)
	for index, entry := range laterEntries {
		entry.AssignPosition(entries[index].Head(), epoch)
	}
	var layout registry.Layout
	puts := layout.SetCheckpoint(base)
	layout.Head.LogStart = start.Position.Index
	puts = append(puts, layout.AddBatch(entries), registry.PutClaim(epoch))
	s.writeKeys(&s.registry, append(puts, registry.PutHead(layout.Head)), nil)
	s.registry.markDamaged()
}

func (s *script) restartWithForeignRegistry(base *manifest.Manifest) {
	s.saveNew("3")
	s.saveNew("3") // Its sync makes the applied position of the first durable.
	s.waitForSync(s.nodes[:]...)
	for _, n := range s.nodes {
		n.crash()
	}
	s.copyForeignRegistry(base)
	s.startNodes()
}

func runRegistryOfOtherTable(s *script, _, _, r3 *node) {
	s.saveNew("3")
	r3.crash()
	s.copyForeignRegistry(manifest.New())
	s.saveNew("3")
}

func runRegistryOfOtherTableAndRestart(s *script, _, _, _ *node) {
	s.restartWithForeignRegistry(manifest.New())
	s.saveNew("3")
}

// A foreign record does not show that a disk is old.
func runRegistryOfOtherTableWithLaterRecord(s *script, _, _, _ *node) {
	s.restartWithForeignRegistry(manifest.New())
	record := registry.ReplicaRecord{Applied: s.readImage().Head.Last.Position}
	s.writeKeys(&s.registry, []registry.KeyValue{registry.PutReplicaRecord(names[0], record)}, nil)
	s.saveNew("3")
}

func runRegistryOfClone(s *script, r1, _, _ *node) {
	s.saveNew("3")
	s.copyForeignRegistry(r1.machine.Manifest().Clone())
	s.saveNew("3")
}

func runRegistryOfDivergedCloneAndRestart(s *script, r1, _, _ *node) {
	s.saveNew("3")
	s.restartWithForeignRegistry(r1.machine.Manifest().Clone())
	s.saveNew("3")
}

// stopAfterInsert stops all nodes, and returns their manifest. The last insert need not be durably applied.
func (s *script) stopAfterInsert() *manifest.Manifest {
	s.saveNew("3")
	s.waitForSync(s.nodes[:]...)
	state := s.nodes[0].machine.Manifest().Clone()
	for _, n := range s.nodes {
		s.losePower(n)
	}
	return state
}

func runRegistryOfIdleCloneAndRestart(s *script, r1, _, _ *node) {
	base := r1.machine.Manifest().Clone()
	s.stopAfterInsert()
	s.copyForeignRegistry(base)
	s.startNodes()
	s.saveNew("3")
}

func runRegistryOfForcedTableAndRestart(s *script, _, _, _ *node) {
	base := manifest.New()
	base.ForcedIn = 1
	s.restartWithForeignRegistry(base)
	s.saveNew("3")
}

func runRegistryOfActiveCloneAndRestart(s *script, r1, _, _ *node) {
	s.copyForeignRegistry(s.stopAfterInsert(), &manifest.Entry{})
	s.startNodes()
	r1.commandRestore(replication.RestoreCommand{})
	s.checkNoLeader()
	s.wipeRegistry("")
	s.saveNew("3")
}

// The group's own snapshot beside old copies of the disks looks like that of a clone. The flag selects the registry.
func runOwnRegistryAheadOfOldDisks(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	firstCopy, secondCopy, epoch := r1.disk.copyAsOld(), r2.disk.copyAsOld(), r1.machine.Manifest().Head.Position.Epoch
	r3.crash()
	s.forceCampaign(r1)
	s.waitFor("an epoch starts", func() bool { return r1.machine.Manifest().Head.Position.Epoch > epoch })
	s.waitForLeader(r1)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	position := r1.machine.Manifest().Head.Position
	s.stopWithDisk(r1, firstCopy)
	s.stopWithDisk(r2, secondCopy)
	s.restoreEtcd(s.backUpEtcd(), false)
	s.startNodes()
	s.checkNoLeader()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica).With(r2.replica)}, r1)
	s.checkNoLeader()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica).With(r2.replica), AdoptRegistry: true}, r1)
	s.saveNew("3")
	s.setCommand(nil, r1)
	if s.waitForSync(r1, r2, r3); !r1.machine.Manifest().Contains(position) {
		s.fail("the history lacks entry %s of the registry", position)
	}
}

// Both holders of an insert start on old copies. The group's records, which the copied keys have not replaced, are the only evidence of that.
func runRegistryOfCloneShowsOldDisks(s *script, r1, r2, r3 *node) {
	base := r1.machine.Manifest().Clone()
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	firstCopy, secondCopy, copiedIndex := r1.disk.copyAsOld(), r2.disk.copyAsOld(), r1.machine.GetStatus().LastIndex
	r3.crash()
	s.saveUntilRecordExceeds(r1, copiedIndex)
	firstVolume, secondVolume := r1.disk.copyDurable(), r2.disk.copyDurable()
	s.stopWithDisk(r1, firstCopy)
	s.stopWithDisk(r2, secondCopy)
	s.copyForeignRegistry(base)
	s.startNodes()
	s.checkNoLeader()
	s.restartWithDisk(r1, firstVolume)
	s.restartWithDisk(r2, secondVolume)
}

// stampHead gives the head a matching stamp, as a clone on the same etcd does.
func (s *script) stampHead() {
	image := s.readImage()
	image.Head.Stamp = registry.GetFirstStamp(image, 0)
	s.writeKeys(&s.registry, []registry.KeyValue{registry.PutHead(image.Head)}, nil)
}

func runUntouchedRegistryOfClone(s *script, r1, _, _ *node) {
	s.saveNew("3")
	s.copyForeignRegistry(r1.machine.Manifest().Clone(), &manifest.Entry{})
	s.stampHead()
	s.saveNew("3")
}

// Neither the absence of a replica nor --assume-lost lets the registry replace the history of the disks.
func runUntouchedRegistryOfCloneAndRestart(s *script, r1, r2, r3 *node) {
	s.copyForeignRegistry(s.stopAfterInsert(), &manifest.Entry{})
	s.stampHead()
	r1.start()
	r2.start()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r1)
	s.checkNoLeader()
	s.setCommand(nil, r1)
	r3.start()
	s.checkNoLeader()
	s.wipeRegistry("")
	s.saveNew("3")
}
