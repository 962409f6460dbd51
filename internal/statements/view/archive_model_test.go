package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// modelInsert is a client insert into the source, with one row.
type modelInsert struct {
	block       manifest.Block
	partitionID string
	isSaved     bool
	// isForgotten says that the shard has lost the record of its archive. No system can recognize its retry, so its client sends none.
	isForgotten bool
}

// modelPart is one copy of the row of an insert.
type modelPart struct {
	*modelInsert
	record replay.Insert
	entry  *manifest.Entry
}

// archiveModel is one shard of a source, under the real catalog, manifest, deduplication and rules of salvage. Its target loses nothing.
type archiveModel struct {
	*testCatalog
	random      *rand.Rand
	omittedRule string

	entries  []*manifest.Entry
	shard    *manifest.Manifest
	logged   *ddl.Table // The source, as the shard has logged it.
	records  []manifest.BlockWrite
	inserts  []*modelInsert
	tickets  []modelPart
	parts    []modelPart // Those of the present history, with the removed ones.
	salvaged []modelPart // Copies of old disks can return each any number of times.
	// syncedCount is the number of entries that all replicas have.
	syncedCount int
	// hasLoss allows voids, the loss of records, and forks that continue from an old disk.
	hasLoss bool

	archives map[string][]modelPart // By token.
	// preparedVersion and writtenVersion are the pending versions that have passed those steps.
	preparedVersion, writtenVersion, checkedSeal uint64
	// isQuestionNeeded says that an operator had to compare an insert with the view. That needs a loss, or a fork that has missed the start of an archive.
	isQuestionNeeded, hasMissedStart bool
}

func (m *archiveModel) getSource() *ddl.Table {
	return m.state.FindTable(sql.TableName{Database: "default", Name: "source"})
}

// planStatement ignores a refusal, which has no effect.
func (m *archiveModel) planStatement(statement sql.Statement) {
	if entry, _ := ddl.Plan(m.state, ddl.Request{Statement: statement}); entry.Change != nil {
		m.state = m.state.Apply(entry.Change)
	}
}

func (m *archiveModel) appendEntry(entry *manifest.Entry, epoch manifest.Epoch) {
	entry.ClockSeconds = 1
	entry.AssignPosition(m.shard.Head, max(epoch, m.shard.Head.Position.Epoch))
	m.shard.Apply(entry)
	m.entries, m.records = append(m.entries, entry), append(m.records, entry.GetBlockWrites(m.shard.InsertClock)...)
}

func (m *archiveModel) logCatalog() {
	m.logged = m.getSource()
	if change := m.shard.PlanChange(m.logged.BuildGroupTable(1), true); change != nil {
		m.appendEntry(&manifest.Entry{Change: change}, 0)
	}
}

func (m *archiveModel) decideInsert(insert *modelInsert) manifest.Verdict {
	verdict, _ := identity.Decide(m.shard, insert.block, slices.DeleteFunc(slices.Clone(m.records), func(w manifest.BlockWrite) bool { return w.ID != insert.block.ID }))
	if m.omittedRule == "removed inserts are remembered" {
		verdict.CountedPartitions = nil
	}
	return verdict
}

func (m *archiveModel) savePart(part modelPart) {
	part.entry = &manifest.Entry{Insert: &manifest.Insert{
		Parts:  []manifest.NewPart{{Partition: part.partitionID, RowCount: 1}},
		Blocks: []manifest.InsertedBlock{{ID: part.block.ID, BlockIdentity: part.block.BlockIdentity, Parts: []int{0}}},
	}}
	m.appendEntry(part.entry, 0)
	m.parts, part.isSaved = append(m.parts, part), true
}

func (p modelPart) getRange() manifest.Range {
	return manifest.Range{Partition: p.partitionID, Min: p.entry.Position.Index, Max: p.entry.Position.Index}
}

func (m *archiveModel) listLiveParts() []modelPart {
	return slices.DeleteFunc(slices.Clone(m.parts), func(part modelPart) bool {
		_, isRemoved := m.shard.FindTombstone(part.partitionID, part.entry.Position.Index)
		return isRemoved
	})
}

func (m *archiveModel) selectParts(inserts schema.InsertRange) []modelPart {
	return slices.DeleteFunc(m.listLiveParts(), func(part modelPart) bool {
		return part.record.IsCounted || !inserts.Contains(part.record.TableVersion, part.record.SourceVersion)
	})
}

func (m *archiveModel) stepClient() {
	switch m.random.IntN(3) {
	case 0:
		index := m.random.IntN(len(m.inserts) + 3)
		if index >= len(m.inserts) {
			index = len(m.inserts)
			block := manifest.Block{ID: identity.MakeTokenID(fmt.Sprint(index)), BlockIdentity: manifest.BlockIdentity{PartitionCount: 1}}
			m.inserts = append(m.inserts, &modelInsert{block: block, partitionID: fmt.Sprint(m.random.IntN(2))})
		}
		if insert := m.inserts[index]; !m.logged.Definition.Seal.Contains(insert.partitionID) || m.omittedRule == "seal" {
			m.tickets = append(m.tickets, modelPart{modelInsert: insert, record: replay.Insert{Block: insert.block, TableVersion: m.shard.Version}})
		}
	case 1:
		for _, ticket := range m.tickets {
			verdict := m.decideInsert(ticket.modelInsert)
			if verdict.Kind == manifest.NewBlock && verdict.CountedPartitions == nil && !verdict.MayBeCounted && !ticket.isForgotten &&
				(ticket.record.TableVersion == m.shard.Version || m.omittedRule == "outdated tickets") {
				m.savePart(ticket)
			}
		}
		m.tickets = nil
	case 2:
		m.logCatalog()
	}
}

// fork gives up the entries after keptCount.
func (m *archiveModel) fork(keptCount int) {
	epoch, keptIndex := m.shard.Head.Position.Epoch+1, uint64(keptCount)
	m.parts = slices.DeleteFunc(m.parts, func(part modelPart) bool {
		if part.entry.Position.Index > keptIndex {
			m.salvaged, part.isForgotten = append(m.salvaged, part), part.isForgotten || keptCount < m.syncedCount
		}
		return part.entry.Position.Index > keptIndex
	})
	m.records = slices.DeleteFunc(m.records, func(write manifest.BlockWrite) bool { return write.Position.Index > keptIndex })
	m.shard, m.entries, m.tickets, m.syncedCount = manifest.New(), m.entries[:keptCount], nil, min(m.syncedCount, keptCount)
	for _, entry := range m.entries {
		m.shard.Apply(entry)
	}
	m.hasMissedStart = m.hasMissedStart || m.getSource().Definition.GetPendingVersion() > m.shard.Version
	m.appendEntry(&manifest.Entry{EpochStart: &manifest.EpochStart{IsForced: true, IsUncertain: true, LacksRecords: true, HasIndex: true}}, epoch)
	m.logCatalog()
}

func (m *archiveModel) stepShard() {
	live := m.listLiveParts()
	switch step := m.random.IntN(12); {
	case step < 2:
		m.fork(m.syncedCount + m.random.IntN(len(m.entries)-m.syncedCount+1))
	case step < 6 && m.salvaged != nil:
		m.salvagePart(m.salvaged[m.random.IntN(len(m.salvaged))])
	case step < 9 && len(live) > 0:
		if part := live[m.random.IntN(len(live))]; m.logged.Definition.IsArchived(part.record.TableVersion) || m.omittedRule == "expiry waits" {
			m.appendEntry(&manifest.Entry{Drop: []manifest.Range{part.getRange()}}, 0)
		}
	case !m.hasLoss || m.random.IntN(4) > 0:
	case step == 9 && len(live) > 0:
		part := live[m.random.IntN(len(live))]
		m.appendEntry(&manifest.Entry{Void: []manifest.Void{{Range: part.getRange()}}}, 0)
		m.salvaged, m.syncedCount = append(m.salvaged, part), len(m.entries)
	case step == 10:
		m.records = m.shard.ListLiveWrites(m.records)
		for _, insert := range m.inserts {
			insert.isForgotten = true
		}
		m.appendEntry(&manifest.Entry{EpochStart: &manifest.EpochStart{LacksRecords: true}}, m.shard.Head.Position.Epoch+1)
		m.syncedCount = len(m.entries)
	case step == 11 && !slices.ContainsFunc(m.entries, isLoss): // The parts and records of an earlier loss would not return with its entry gone.
		m.fork(2 + m.random.IntN(len(m.entries)-1))
		m.syncedCount = len(m.entries)
	}
}

func isLoss(entry *manifest.Entry) bool {
	return entry.Void != nil || entry.EpochStart != nil && entry.EpochStart.LacksRecords && !entry.EpochStart.HasIndex
}

// salvagePart also plays an operator who replays every held insert, and asks the view only if the reason says so.
func (m *archiveModel) salvagePart(part modelPart) {
	if m.logged.Definition.Seal != nil && m.omittedRule != "salvage waits for a seal" {
		return
	}
	history, file := replay.History{Table: m.logged.BuildGroupTable(1)}, &replay.File{Partition: part.partitionID, Inserts: []replay.Insert{part.record}}
	if m.omittedRule != "dropped rows are held" {
		history.SetViews(m.shard)
	}
	if m.omittedRule == "doubts are held" {
		history.Views.UnknownBelow = 0
	}
	candidate := replay.Candidate{Block: part.block, Shares: []replay.Share{{Insert: part.record, File: file}}, Verdict: m.decideInsert(part.modelInsert)}
	decision := replay.ClassifyInsert(candidate, history)
	if history.IsObsolete(file) || decision.Action != replay.Write && !decision.Reason.IsHeld() {
		return
	}
	part.record.IsCounted = part.record.IsCounted || candidate.Verdict.CountedPartitions != nil
	if decision.Reason == replay.Counted {
		if m.isQuestionNeeded = true; m.getSource().Definition.GetPendingVersion() != 0 {
			return
		}
		part.record.IsCounted = m.readView()[part.modelInsert] > 0
	}
	part.record.SourceVersion, part.record.TableVersion = part.record.GetOriginalVersion(), m.shard.Version
	m.savePart(part)
}

func (m *archiveModel) stepArchive() {
	source, partitionID := m.getSource().Definition, fmt.Sprint(m.random.IntN(2))
	rollup, step := source.Rollups[0], &ddl.ArchiveStep{SourceUUID: source.UUID}
	switch m.random.IntN(8) {
	case 0:
		step.Action, step.SealedPartitionIDs = ddl.BeginArchive, [][]string{nil, {partitionID}}[m.random.IntN(2)]
	case 1:
		if m.shard.Version >= rollup.PendingVersion {
			if m.preparedVersion = rollup.PendingVersion; m.omittedRule != "all replicas" {
				m.syncedCount = len(m.entries)
			}
		}
	case 2:
		if token := rollup.GetArchiveToken(1, 0); rollup.PendingVersion != 0 && m.preparedVersion == rollup.PendingVersion && m.writtenVersion != rollup.PendingVersion {
			m.archives[token], m.writtenVersion = m.selectParts(rollup.GetPendingRange()), rollup.PendingVersion
		}
	case 3:
		if m.writtenVersion != 0 {
			step.Action, step.Version = ddl.FinishArchive, m.writtenVersion
		}
	case 4:
		drop := &sql.AlterTable{Table: ddl.GetName(source), Commands: []sql.AlterCommand{{Kind: sql.DropPartition, Partition: sql.Partition{ID: partitionID}}}}
		m.planStatement(&ddl.AfterArchives{Statement: drop, Versions: map[string]uint64{source.UUID: 0}, CheckedSeals: map[string]uint64{source.UUID: m.checkedSeal}})
	case 5:
		if source.Seal != nil {
			step.Action, step.Version = ddl.RemoveSeal, source.Seal.Version
		}
	case 6:
		if m.random.IntN(3) == 0 {
			step.Action, step.SealedPartitionIDs = ddl.AddSeal, []string{partitionID}
		}
	case 7:
		isSealed := func(part modelPart) bool { return source.Seal.Contains(part.partitionID) }
		if source.Seal != nil && m.shard.Version >= source.Seal.Version && !slices.ContainsFunc(m.selectParts(rollup.GetDerivedRange()), isSealed) {
			m.checkedSeal = source.Seal.Version
		}
	}
	m.planStatement(step)
}

func (m *archiveModel) readView() map[*modelInsert]int {
	rollup, counts := m.getSource().Definition.Rollups[0], map[*modelInsert]int{}
	parts := m.selectParts(rollup.GetDerivedRange())
	for token, stored := range m.archives {
		if token != rollup.GetArchiveToken(1, 0) || m.omittedRule == "pending rows are ignored" {
			parts = append(parts, stored...)
		}
	}
	for _, part := range parts {
		counts[part.modelInsert]++
	}
	return counts
}

// isExact reads the target. Until isFinal, an insert that salvage can return may be absent.
func (m *archiveModel) isExact(isFinal bool) bool {
	counts := m.readView()
	return !slices.ContainsFunc(m.inserts, func(insert *modelInsert) bool {
		mayBeAbsent := !isFinal && slices.ContainsFunc(m.salvaged, func(part modelPart) bool { return part.modelInsert == insert })
		return counts[insert] > 1 || counts[insert] == 0 && insert.isSaved && !mayBeAbsent
	})
}

// runSchedule reports whether the view was exact after each step, and after the salvage of every file.
func (m *archiveModel) runSchedule() bool {
	m.appendEntry(&manifest.Entry{EpochStart: &manifest.EpochStart{}}, 1)
	m.logCatalog()
	m.syncedCount = len(m.entries)
	for range 200 {
		if []func(){m.stepClient, m.stepShard, m.stepArchive, m.stepArchive}[m.random.IntN(4)](); !m.isExact(false) {
			return false
		}
	}
	for source := m.getSource().Definition; source.Seal != nil || source.GetPendingVersion() != 0; source = m.getSource().Definition {
		m.logCatalog()
		m.stepArchive()
	}
	m.logCatalog()
	for _, part := range m.salvaged {
		m.salvagePart(part)
	}
	return m.isExact(true) && (m.hasLoss || m.hasMissedStart || !m.isQuestionNeeded)
}

// TestArchiveModel runs random schedules with all rules of an archive, and shows that they fail without any one.
func TestArchiveModel(t *testing.T) {
	initial := newTestCatalog(t, "CREATE TABLE source (p UInt8) PARTITION BY p ORDER BY p", "CREATE TABLE target (p UInt8) ORDER BY p")
	require.NoError(t, initial.execute("CREATE MATERIALIZED VIEW v TO target AS SELECT p FROM source"))
	for _, rule := range []string{
		"", "seal", "outdated tickets", "expiry waits", "all replicas", "salvage waits for a seal", "pending rows are ignored",
		"removed inserts are remembered", "dropped rows are held", "doubts are held",
	} {
		failedSeed := -1
		for seed := 0; seed < 1000 && failedSeed < 0; seed++ {
			m := &archiveModel{
				testCatalog: &testCatalog{t: t, state: initial.state}, random: rand.New(rand.NewPCG(uint64(seed), 0)), omittedRule: rule,
				shard: manifest.New(), archives: map[string][]modelPart{}, hasLoss: seed%2 == 1,
			}
			if !m.runSchedule() {
				failedSeed = seed
			}
		}
		if t.Logf("without the rule %q, the first failed seed is %d", rule, failedSeed); failedSeed >= 0 != (rule != "") {
			t.Error("expected a failed seed exactly if a rule is omitted")
		}
	}
}
