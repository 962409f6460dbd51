package simulation

import (
	"testing"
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
}

// copyForeignRegistry writes the keys of another group, which has continued base in a higher epoch than this group has.
func (s *script) copyForeignRegistry(base *manifest.Manifest) {
	image := s.readImage()
	epoch := manifest.NextEpoch(image.HighestEpoch, time.Time{}, 0, 0)
	start := &manifest.Entry{EpochStart: &manifest.EpochStart{Disks: image.Disks}}
	start.AssignPosition(base.Head, epoch)
	var layout registry.Layout
	puts := layout.SetCheckpoint(base)
	layout.Head.LogStart = start.Position.Index
	puts = append(puts, layout.AddBatch([]*manifest.Entry{start}), registry.PutClaim(epoch))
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

// Restarted replicas look like old copies of the disks beside these registries. It is correct to adopt a journal.
func TestExpectedFailureRestartedReplicasAdoptForeignRegistry(t *testing.T) {
	for _, isClone := range []bool{true, false} {
		runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
			s.saveNew("3")
			s.waitForSync(r1, r2, r3)
			base := r1.machine.Manifest().Clone()
			if !isClone {
				base = manifest.New()
				base.ForcedIn = 1
			}
			evidence := replication.Evidence{Names: names}
			for replica, n := range s.nodes {
				n.crash()
				n.start()
				evidence.Reports[replica] = new(n.machine.GetVoteReport())
			}
			s.copyForeignRegistry(base)
			evidence.Image = s.readImage()
			if decision := replication.Decide(evidence); decision.Source != replication.FromRegistry || decision.BlockingReason != "" {
				s.fail("decision %+v, expected the FromRegistry of the known issue", decision)
			}
			s.wipeRegistry("")
		})
	}
}
