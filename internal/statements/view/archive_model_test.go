package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// modelInsert is an insert into the source, with one row.
type modelInsert struct {
	partitionID              string
	version, replacedVersion uint64
	// isOnAllReplicas keeps a fork from moving the insert to salvage.
	isOnAllReplicas, isInSalvage, isRemoved bool
	expectedCount                           int
}

// archiveModel is one shard of a source and its target, under the real catalog. A wipe of the registry is no step, because its
// restore keeps the history. A forced restore is a fork.
type archiveModel struct {
	*testCatalog
	random      *rand.Rand
	omittedRule string
	logged      *ddl.Table // The source, as the shard has logged it.
	tickets     []*modelInsert
	inserts     []*modelInsert
	archives    map[string][]*modelInsert // By token.
	// preparedVersion and writtenVersion are the pending versions that have passed those steps.
	preparedVersion, writtenVersion uint64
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

func (m *archiveModel) isDropped(insert *modelInsert) bool {
	for _, operation := range m.logged.Operations {
		if operation.Partition == insert.partitionID && operation.Version > insert.version {
			return true
		}
	}
	return false
}

func (m *archiveModel) stepInserts() {
	definition, partitionID := m.logged.Definition, fmt.Sprint(m.random.IntN(2))
	switch m.random.IntN(6) {
	case 0:
		if !definition.Seal.Contains(partitionID) || m.omittedRule == "seal" {
			m.tickets = append(m.tickets, &modelInsert{partitionID: partitionID, version: definition.Version, expectedCount: 1})
		}
	case 1:
		for _, ticket := range m.tickets {
			if ticket.version == definition.Version || m.omittedRule == "outdated tickets" && !m.isDropped(ticket) {
				m.inserts = append(m.inserts, ticket)
			}
		}
		m.tickets = nil
	case 2:
		m.logged = m.getSource()
	}
	step := m.random.IntN(8)
	for _, insert := range m.inserts {
		switch {
		case step == 0:
			insert.isOnAllReplicas = !insert.isInSalvage
		case step == 1:
			insert.isInSalvage = !insert.isOnAllReplicas && !insert.isRemoved
		case step == 2 && insert.isInSalvage:
			if insert.isInSalvage = false; !m.isDropped(insert) {
				if insert.replacedVersion == 0 {
					insert.replacedVersion = insert.version
				}
				insert.version = m.logged.Definition.Version
			}
		case step == 3 && !insert.isInSalvage && (m.logged.Definition.IsArchived(insert.version) || m.omittedRule == "expiry waits"):
			insert.isRemoved = insert.isRemoved || m.random.IntN(4) == 0
		}
		insert.isRemoved = insert.isRemoved || !insert.isInSalvage && m.isDropped(insert)
	}
}

func (m *archiveModel) selectInserts(inserts schema.InsertRange) []*modelInsert {
	return slices.DeleteFunc(slices.Clone(m.inserts), func(insert *modelInsert) bool {
		return insert.isRemoved || insert.isInSalvage || !inserts.Contains(insert.version, insert.replacedVersion)
	})
}

func (m *archiveModel) stepArchive() {
	source, partitionID := m.getSource().Definition, fmt.Sprint(m.random.IntN(2))
	rollup, step := source.Rollups[0], &ddl.ArchiveStep{SourceUUID: source.UUID}
	switch m.random.IntN(6) {
	case 0:
		step.Action, step.SealedPartitionIDs = ddl.BeginArchive, [][]string{nil, {partitionID}}[m.random.IntN(2)]
	case 1:
		isUnsafe := func(insert *modelInsert) bool {
			return !insert.isRemoved && (!insert.isOnAllReplicas && m.omittedRule != "all replicas" ||
				source.Seal.Contains(insert.partitionID) && insert.version >= source.Seal.Version && insert.replacedVersion != 0 && m.omittedRule != "sealed replays")
		}
		if m.logged.Definition.Version >= rollup.PendingVersion && !slices.ContainsFunc(m.inserts, isUnsafe) {
			m.preparedVersion = rollup.PendingVersion
		}
	case 2:
		if token := rollup.GetArchiveToken(1, 0); rollup.PendingVersion != 0 && m.preparedVersion == rollup.PendingVersion && m.writtenVersion != rollup.PendingVersion {
			m.archives[token], m.writtenVersion = m.selectInserts(rollup.GetPendingRange()), rollup.PendingVersion
		}
	case 3:
		if m.writtenVersion != 0 {
			step.Action, step.Version = ddl.FinishArchive, m.writtenVersion
		}
	case 4:
		drop := &sql.AlterTable{Table: ddl.GetName(source), Commands: []sql.AlterCommand{{Kind: sql.DropPartition, Partition: sql.Partition{ID: partitionID}}}}
		m.planStatement(&ddl.AfterArchives{Statement: drop, Versions: map[string]uint64{source.UUID: 0}})
	case 5:
		if source.Seal != nil && m.random.IntN(4) == 0 {
			step.Action, step.Version = ddl.RemoveSeal, source.Seal.Version
		}
	}
	m.planStatement(step)
}

// isExact reads the target. An insert that awaits salvage may be absent.
func (m *archiveModel) isExact() bool {
	rollup, counts := m.getSource().Definition.Rollups[0], map[*modelInsert]int{}
	rows := m.selectInserts(rollup.GetDerivedRange())
	for token, stored := range m.archives {
		if token != rollup.GetArchiveToken(1, 0) || m.omittedRule == "pending rows are ignored" {
			rows = append(rows, stored...)
		}
	}
	for _, insert := range rows {
		counts[insert]++
	}
	return !slices.ContainsFunc(m.inserts, func(insert *modelInsert) bool { return !insert.isInSalvage && counts[insert] != insert.expectedCount })
}

// TestArchiveModel runs random schedules with all rules of an archive, and shows that they fail without any one.
func TestArchiveModel(t *testing.T) {
	initial := newTestCatalog(t, "CREATE TABLE source (p UInt8) PARTITION BY p ORDER BY p", "CREATE TABLE target (p UInt8) ORDER BY p")
	require.NoError(t, initial.execute("CREATE MATERIALIZED VIEW v TO target AS SELECT p FROM source"))
	for _, rule := range []string{"", "seal", "outdated tickets", "expiry waits", "all replicas", "sealed replays", "pending rows are ignored"} {
		failedSeed := -1
		for seed := 0; seed < 1000 && failedSeed < 0; seed++ {
			m := &archiveModel{testCatalog: &testCatalog{t: t, state: initial.state}, random: rand.New(rand.NewPCG(uint64(seed), 0)), omittedRule: rule}
			m.logged, m.archives, m.inserts = m.getSource(), map[string][]*modelInsert{}, []*modelInsert{{partitionID: "0", version: 1}}
			for step := 0; step < 300 && failedSeed < 0; step++ {
				if []func(){m.stepInserts, m.stepArchive}[m.random.IntN(2)](); !m.isExact() {
					failedSeed = seed
				}
			}
		}
		if t.Logf("without the rule %q, the first failed seed is %d", rule, failedSeed); failedSeed >= 0 != (rule != "") {
			t.Error("expected a failed seed exactly if a rule is omitted")
		}
	}
}
