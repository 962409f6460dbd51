package simulation

import (
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const tableUUID = "11111111-1111-1111-1111-111111111111"

// effect is what the manual says that a statement does. The oracle takes it from the text, and not from the planner.
type effect uint8

const (
	noEffect effect = iota
	dropsRows
	detachesRows
	attachesRows
	changesColumns
	setsTTL
	removesTTL
	resumesStreams
	deletesRows
)

var effects = map[string]effect{
	"DROP PARTITION": dropsRows, "REPLACE PARTITION": dropsRows, "TRUNCATE": dropsRows, "DETACH PARTITION": detachesRows, "ATTACH PARTITION": attachesRows,
	"ADD COLUMN": changesColumns, "DROP COLUMN": changesColumns, "MODIFY TTL": setsTTL, "REMOVE TTL": removesTTL, deleteStatement: deletesRows,
	"ADD SHARDS": changesColumns, "MODIFY COLUMN": changesColumns, "RENAME COLUMN": changesColumns, "MODIFY SETTING": changesColumns,
}

// statement is DDL that the catalog has committed.
type statement struct {
	version    uint64 // Of the table after it.
	effect     effect
	partition  string // Empty means all.
	sparesCopy bool
	// includesDetached says that a drop also removes detached rows. A canceled replacement leaves nothing.
	includesDetached bool
	person           int // Of deletesRows.
}

func (s statement) affects(rows *share) bool {
	return dropsRows <= s.effect && s.effect <= attachesRows && rows.version < s.version &&
		slices.Contains([]string{"", rows.partition, getKeyPartition(rows.partition)}, s.partition) && (!s.sparesCopy || rows.partition != copyPartition)
}

func describeStatement(text string, version uint64) statement {
	described := statement{version: version, sparesCopy: text == finishReplacement, includesDetached: text == cancelReplacement}
	_, described.partition, _ = strings.Cut(text, "PARTITION ")
	described.person, _ = strconv.Atoi(strings.TrimPrefix(text, deleteStatement))
	for keywords, effect := range effects {
		if strings.Contains(text, keywords) {
			described.effect = effect
		}
	}
	return described
}

// catalogVersion is the catalog after one entry.
type catalogVersion struct {
	parent      *catalogVersion
	changes     []*ddl.Change
	history     consensus.History
	isCommitted bool
	state       *ddl.State
	version     uint64            // Of the table.
	tables      []*manifest.Table // By shard, from 0.
	statements  []statement
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func planChange(state *ddl.State, text string, shardCount int) *ddl.Change {
	if change, isStep := planReplacement(state, text); isStep {
		return change
	}
	if person, isDelete := strings.CutPrefix(text, deleteStatement); isDelete {
		return planDelete(state, person)
	}
	return mustSucceed(ddl.Plan(state, ddl.Request{Statement: mustSucceed(sql.Parse(text)), UUID: tableUUID, ShardCount: shardCount})).Change
}

func (w *world) createTable() {
	const text = "CREATE TABLE t (p UInt8, d DateTime) ENGINE = MergeTree PARTITION BY p ORDER BY p TTL d"
	first := &catalogVersion{state: ddl.NewState()}
	created := first.applyChange(planChange(first.state, text, len(w.groups)))
	w.catalog = catalog{committed: created, versions: map[consensus.Head]*catalogVersion{}}
	w.createProposal(created, 0, consensus.GetDefaultVoters(len(w.groups)))
	created.isCommitted = true
	if w.profile.hasVoters {
		w.createVoters()
	}
	w.watchGroups()
}

func (v *catalogVersion) applyChange(change *ddl.Change) *catalogVersion {
	next := &catalogVersion{parent: v, changes: append(slices.Clip(v.changes), change), statements: v.statements}
	next.state = ddl.NewState().Apply(next.changes...) // A state can have only one successor, and proposals compete.
	for index := range next.getDefinition().ShardCount {
		table := next.state.FindTableByUUID(tableUUID).BuildGroupTable(index + 1)
		next.tables, next.version = append(next.tables, table), table.Version
	}
	return next
}

// planStatement returns the catalog after text, or nil if that changes nothing.
func (v *catalogVersion) planStatement(text string) *catalogVersion {
	change := planChange(v.state, text, maxGrownShardCount)
	if change == nil {
		return nil
	}
	next := v.applyChange(change)
	if next.version > v.version {
		next.statements = append(slices.Clip(v.statements), describeStatement(text, next.version))
	}
	return next
}

// planStart returns the catalog that records the start of the group of shard, or nil if v does.
func (v *catalogVersion) planStart(shard int) *catalogVersion {
	if v.tables[shard-1].IsStarted {
		return nil
	}
	return v.applyChange(v.state.PlanStartedShards([]manifest.GroupID{{Table: tableUUID, Shard: shard}}))
}

func (w *world) sendStatement() {
	// Only TRUNCATE removes the rows of the other partitions, so that most schedules end with old rows.
	partition := pick(w.random, partitions[:2]...)
	text := pick(w.random,
		"ALTER TABLE t DROP PARTITION "+partition, "ALTER TABLE t DROP PARTITION "+partition,
		"ALTER TABLE t DETACH PARTITION "+partition, "ALTER TABLE t DETACH PARTITION "+partition,
		"ALTER TABLE t ATTACH PARTITION "+partition, "ALTER TABLE t ATTACH PARTITION "+partition,
		pick(w.random, "SYSTEM STOP MERGES t PARTITION "+partition, "SYSTEM START MERGES t", "TRUNCATE TABLE t"),
		pick(w.random, "ALTER TABLE t ADD COLUMN IF NOT EXISTS c UInt8", "ALTER TABLE t DROP COLUMN IF EXISTS c"),
		pick(w.random, "ALTER TABLE t MODIFY TTL d", removeTTL))
	w.pickNode().executeStatement(text)
}

const removeTTL = "ALTER TABLE t REMOVE TTL"

func (n *node) executeStatement(text string) {
	n.commitCatalogChange(func(v *catalogVersion) *catalogVersion {
		if text == removeTTL && !v.hasTTL(v.version) {
			return nil // The planner refuses it.
		}
		return v.planStatement(text)
	})
}

// hasTTL reports whether the table has a TTL at version.
func (v *catalogVersion) hasTTL(version uint64) bool {
	return version > 0 && v.findLast(setsTTL, version) >= v.findLast(removesTTL, version)
}

// findLast returns the version of the last statement up to version that has the given effect, or 0.
func (v *catalogVersion) findLast(expected effect, version uint64) uint64 {
	for _, s := range slices.Backward(v.statements) {
		if s.version <= version && s.effect == expected {
			return s.version
		}
	}
	return 0
}

// getRowState returns what the statements up to version have done to the rows of s.
func (v *catalogVersion) getRowState(s *share, version uint64) (isDropped, isDetached bool) {
	for _, later := range v.statements {
		if later.version <= version && later.affects(s) {
			isDetached = later.effect == detachesRows || isDetached && later.effect != attachesRows
			if later.effect == dropsRows && (!isDetached || later.includesDetached) {
				return true, false
			}
		}
	}
	return false, isDetached
}

// isDetached reports whether the last DETACH of partition has no ATTACH after it.
func (v *catalogVersion) isDetached(partition string) bool {
	for _, s := range slices.Backward(v.statements) {
		if s.partition == partition && (s.effect == detachesRows || s.effect == attachesRows) {
			return s.effect == detachesRows
		}
	}
	return false
}
