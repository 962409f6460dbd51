package simulation

import (
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// In the scenarios of a restore, the table is the staging table of a RESTORE.
var backupScenarios = []scenario{
	{name: "restored-parts-are-indexed", run: runRestoredPartsAreIndexed},
	{name: "replica-misses-end-of-restore", adjustLimits: useFrequentCheckpoints, run: runReplicaMissesEndOfRestore},
	{name: "restore-under-faults", adjustLimits: useFrequentCheckpoints, run: runRestoreUnderFaults},
	{name: "backup-of-partial-batch", destroysRows: true, run: runBackupOfPartialBatch},
}

var backupMutations = []mutation{
	{"restore-indexes-parts", "restored-parts-are-indexed", loggedTwice, []edit{{"protocol/replication/journal.go", "g.manifest.IndexedAt == g.manifest.Index()", "false"}}},
	{"restore-shares-no-records", "replica-misses-end-of-restore", loggedTwice, []edit{{"protocol/manifest/manifest.go", "max(m.VoidedAt, m.IndexedAt)", "m.VoidedAt"}}},
	{"restore-repeats-part", "restored-parts-are-indexed", loggedTwice, []edit{{"protocol/backup/backup.go", "tableUUID, partIndex))", "tableUUID, new(partIndex)))"}}},
	{"backup-refuses-partial-batch", "backup-of-partial-batch", withoutRecord, []edit{{"protocol/stream/backup.go", "; partial != nil {", "; false {"}}},
}

// createBackedUpParts returns new inserts, and one part with all of them for each of their partitions.
func (s *script) createBackedUpParts(insertCount int, partitionIDs ...string) (inserts []*insert, parts []builtPart) {
	var selections []insertion.Selection
	for index := range insertCount {
		inserts = append(inserts, s.createInsertInto(partitionIDs...))
		selections = append(selections, insertion.Selection{Block: index, TableVersion: s.catalog.committed.version})
	}
	return inserts, s.buildParts(inserts, selections)
}

// startPartLoad starts one attempt to log part as RESTORE does, and returns a function that waits for its end.
func (s *script) startPartLoad(partIndex int, part builtPart) (wait func() (isSaved bool)) {
	var result *bool
	block := backup.MakePartBlock(tableUUID, partIndex)
	run := &insertRun{
		group: s.group, decisions: insertion.New([]manifest.Block{block}, s.catalog.committed.version, false), observe: func(*attempt) {},
		build: func([]insertion.Selection) []builtPart {
			return []builtPart{{records: part.records, blocks: []int{0}}}
		},
		finish: func(reply replication.Reply) { result = new(reply.Outcome == replication.Done) },
	}
	run.startAttempt()
	return func() bool {
		s.waitFor("the attempt ends", func() bool { return result != nil })
		return *result
	}
}

func (s *script) loadParts(parts []builtPart) {
	for index, part := range parts {
		s.waitFor("a part is loaded", func() bool { return s.startPartLoad(index, part)() })
	}
}

// startPublication commits what ddl.PublishRestore means for a group.
func (s *script) startPublication() {
	s.waitFor("the restore is published", func() bool {
		earlier := s.catalog.committed
		s.nodes[s.clients.leader].commitCatalogChange(func(v *catalogVersion) *catalogVersion {
			return v.applyChange(&ddl.Change{Operations: map[string][]manifest.PartitionOperation{tableUUID: {{Version: v.version + 1, Kind: manifest.IndexParts}}}})
		})
		return s.catalog.committed != earlier
	})
}

func (s *script) repeatInserts(inserts []*insert) {
	for _, repeated := range inserts {
		s.save(repeated)
		for _, partition := range repeated.partitions {
			s.waitForSync(s.nodes[s.clients.leader])
			s.checkCopies(repeated, partition, 1)
		}
	}
}

func runRestoredPartsAreIndexed(s *script, _, _, _ *node) {
	inserts, parts := s.createBackedUpParts(3, "2", "3")
	s.loadParts(parts)
	s.loadParts(parts)
	s.startPublication()
	s.repeatInserts(inserts)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	s.repeatInserts(inserts)
}

// r3 has every part, and learns of the publication only from a snapshot.
func runReplicaMissesEndOfRestore(s *script, r1, r2, r3 *node) {
	inserts, parts := s.createBackedUpParts(2, "2", "3")
	s.loadParts(parts)
	s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	s.isolate(r3)
	s.startPublication()
	for range 20 {
		s.saveNew("1")
		s.runFor(time.Second)
	}
	s.connectAll()
	s.waitForSync(r1, r2, r3)
	r1.crash()
	s.elect(r3, r2)
	s.repeatInserts(inserts)
}

// A fault follows the start of each step, at a random time.
func runRestoreUnderFaults(s *script, _, _, _ *node) {
	injectFault := func() {
		s.runFor(s.randomDuration(deliveryTime / 2))
		switch n := pick(s.random, s.nodes[s.clients.leader], pick(s.random, s.nodes[:]...)); s.random.IntN(4) {
		case 0:
			s.wipeRegistry("")
		case 1:
			s.restartWithDisk(n, newDisk())
		case 2:
			s.isolate(n)
			s.runFor(s.randomDuration(electionTime))
			s.connectAll()
		default:
			n.crash()
			s.runFor(s.randomDuration(time.Second))
			n.start()
		}
		s.waitFor("a replica accepts writes", func() bool { return slices.ContainsFunc(s.nodes[:], (*node).acceptsWrites) })
		s.waitForSync(s.nodes[:]...)
	}
	inserts, parts := s.createBackedUpParts(2, "2", "3")
	laterInserts, laterParts := s.createBackedUpParts(2, "3")
	inserts, parts = append(inserts, laterInserts...), append(parts, laterParts...)
	for index, part := range parts {
		wait := s.startPartLoad(index, part)
		injectFault()
		wait()
		s.loadParts(parts[:index+1])
	}
	if s.chance(0.5) {
		s.mergeParts()
	}
	s.startPublication()
	for range 2 {
		injectFault()
		s.repeatInserts(inserts)
	}
}

func runBackupOfPartialBatch(s *script, r1, r2, r3 *node) {
	keepPartialBatch(s, r1, r2, r3)
	s.waitForSync(r1, r2, r3)
	s.oracle.checkBackup(r1)
	s.saveBatch(0, 4)
}

// checkBackup checks that a backup at n would have exactly the consumed offsets that a restored catalog gives its shard, each with its record.
func (o *oracle) checkBackup(n *node) {
	shard, m := n.machine.GetStreamShard(), n.applied.model
	ranges, err := shard.ListBackupRanges()
	if err != nil || len(m.consumers) == 0 {
		return
	}
	o.recordCoverage("backup of offsets")
	original := shard.Table.Streams
	restored := &schema.Table{Streams: stream.Apply(schema.StreamCatalog{HomeShardCount: original.HomeShardCount}, 1, stream.ListPlacementOperations(original))}
	unlisted := maps.Clone(m.consumers)
	for _, offsets := range ranges {
		for _, key := range listOffsets(offsets) {
			_, isConsumed := unlisted[key]
			if delete(unlisted, key); !isConsumed || stream.FindShard(restored, key.name, key.offset) != n.shard {
				o.fail("a backup at %s lists offset %d of %s, which is not consumed, or belongs to another shard", n.applied, key.offset, key.name)
			}
			if o.lacksRecord(m, key) {
				o.fail("a backup at %s lists offset %d of %s without its record", n.applied, key.offset, key.name)
			}
		}
	}
	for key := range unlisted {
		if stream.FindShard(restored, key.name, key.offset) == n.shard {
			o.fail("a backup at %s lacks the consumed offset %d of %s", n.applied, key.offset, key.name)
		}
	}
}
