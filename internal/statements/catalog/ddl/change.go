package ddl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/sql"
)

const (
	// maximumChangeBytes bounds the change of a statement, so that it fits in a request to etcd.
	maximumChangeBytes = 900 << 10
	// Each forced generation skips these ranges, from which the DDL that it gives up can have taken numbers.
	generationVersionCount  = 1 << 32
	generationColumnIDCount = 1 << 20
	columnIDOffsetCount     = 1 << 16
	// versionOffsetCount is far below generationVersionCount, so that a higher generation has the higher versions.
	versionOffsetCount = 1 << 24
	// maximumColumnRangeCount keeps column IDs within 32 bits, although a generation number follows the clock.
	maximumColumnRangeCount = 16
)

// Change is the content of one catalog entry. Its fields apply in their order.
type Change struct {
	Summary          string      `json:"summary"` // For operators.
	Databases        []*Database `json:"databases,omitempty"`
	DroppedDatabases []string    `json:"dropped_databases,omitempty"`
	Tables           []*Table    `json:"tables,omitempty"` // New or changed. A table keeps its operations.
	// RenameUnixTime is the time of a RENAME or an EXCHANGE of Tables. It needs cluster format version 5.
	RenameUnixTime int64 `json:"rename_unix_time,omitempty"`
	// The other fields identify tables by UUID.
	DroppedTables []string                                 `json:"dropped_tables,omitempty"`
	Operations    map[string][]manifest.PartitionOperation `json:"operations,omitempty"`
	StartedShards map[string][]int                         `json:"started_shards,omitempty"`
	DetachedRows  *GroupDetachedRows                       `json:"detached_rows,omitempty"`
	Streams       *StreamChange                            `json:"streams,omitempty"`
	Archive       *ArchiveStep                             `json:"archive,omitempty"`
	// Nodes is appended to State.Nodes.
	Nodes   []membership.Record `json:"nodes,omitempty"`
	Delete  *DeleteChange       `json:"delete,omitempty"`
	Loss    *RecordLoss         `json:"loss,omitempty"`
	Discard *GroupDiscard       `json:"discard,omitempty"`
	// ExpiredRows and ReloadedRows have no effect. Only release 76083bc writes them.
	ExpiredRows  json.RawMessage `json:"expired_rows,omitempty"`
	ReloadedRows json.RawMessage `json:"reloaded_rows,omitempty"`
	// ForcedGenerationCount is by how much the entry raises the generation.
	ForcedGenerationCount uint64 `json:"forced_generation_count,omitempty"`
	// GenerationID is random. It distinguishes two histories that were forced without knowing of each other, and offsets their column IDs.
	GenerationID uint64 `json:"generation_id,omitempty"`
	// VersionOffset keeps two such histories with one generation number from using the same table versions. Entries of earlier releases have none.
	VersionOffset uint64 `json:"version_offset,omitempty"`
	// ReopenedDeletes has, by table, the version of the first finished DELETE that an abandoned generation has lacked. The forced
	// generation also reissues that one and all later ones. It needs cluster format version 5.
	ReopenedDeletes map[string]uint64 `json:"reopened_deletes,omitempty"`
	// FormatVersion raises State.FormatVersion. From version 5 on, it also makes a forced generation reissue the unfinished deletes.
	FormatVersion clusterformat.Version `json:"format_version,omitempty"`
	// DigestKey is State.DigestKey, unless that is set. Each change with a FormatVersion has one.
	DigestKey string `json:"digest_key,omitempty"`
}

// ForceGeneration makes c raise the generation by count. generationID must be random.
func (c *Change) ForceGeneration(count, generationID uint64) {
	c.ForcedGenerationCount, c.GenerationID, c.VersionOffset = count, generationID, generationID%versionOffsetCount
}

// Encode returns the stored form of c.
func (c *Change) Encode() []byte { return encodeJSON(c) }

// DecodeChange is the inverse of Encode. data has passed its checksum, so what cannot be decoded is from another release.
func DecodeChange(data []byte) (*Change, error) {
	change := &Change{}
	if err := DecodeJSON(data, change); err != nil {
		return nil, err
	}
	if change.FormatVersion > clusterformat.Current {
		return nil, fmt.Errorf("%w: cluster format version %d, expected at most %d", manifest.ErrUnknownVersion, change.FormatVersion, clusterformat.Current)
	}
	for _, operations := range change.Operations {
		for _, operation := range operations {
			if !operation.Kind.IsKnown() {
				return nil, fmt.Errorf("%w: operation kind %d", manifest.ErrUnknownVersion, operation.Kind)
			}
		}
	}
	if change.Streams != nil {
		if err := change.Streams.checkKinds(); err != nil {
			return nil, err
		}
	}
	return change, nil
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode catalog record of type %T: %v", value, err))
	}
	return encoded
}

// DecodeJSON decodes a record of the catalog. An unknown field gives manifest.ErrUnknownVersion.
func DecodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%w: %w", manifest.ErrUnknownVersion, err)
	}
	return nil
}

// RemovesRows reports whether c drops a table, deletes rows, or drops or detaches a partition.
func (c *Change) RemovesRows() bool {
	for _, operations := range c.Operations {
		for _, operation := range operations {
			if operation.Kind == manifest.DropPartition || operation.Kind == manifest.DetachPartition || operation.Kind == manifest.DeleteRows {
				return true
			}
		}
	}
	return len(c.DroppedTables) > 0
}

// Apply returns the state after changes, each of which was planned on the state before it. The result appends to the
// arrays of Table.Operations and Table.Deletes, so all calls on one state must continue the same history.
func (s *State) Apply(changes ...*Change) *State {
	next := &State{
		Version: s.Version + uint64(len(changes)), databases: maps.Clone(s.databases), tables: maps.Clone(s.tables),
		tablesByUUID: maps.Clone(s.tablesByUUID), tombstones: s.tombstones, lastDrop: s.lastDrop, FormatVersion: s.FormatVersion, DigestKey: s.DigestKey,
		Nodes: s.Nodes, UsedShardCount: s.UsedShardCount, lastDroppedTable: s.lastDroppedTable, lastFormerName: s.lastFormerName, lastRename: s.lastRename,
	}
	for _, change := range changes {
		next.applyChange(change)
	}
	return next
}

func (s *State) applyChange(change *Change) {
	s.FormatVersion, s.DigestKey = max(s.FormatVersion, change.FormatVersion), cmp.Or(s.DigestKey, change.DigestKey)
	s.Nodes = append(slices.Clip(s.Nodes), change.Nodes...)
	for _, database := range change.Databases {
		s.databases[database.Name] = database
	}
	for _, name := range change.DroppedDatabases {
		delete(s.databases, name)
	}
	for _, table := range change.Tables {
		updated := *table.clone()
		s.UsedShardCount = max(s.UsedShardCount, table.Definition.ShardCount)
		if previous := s.tablesByUUID[table.Definition.UUID]; previous != nil {
			updated.Operations, updated.PossiblyStartedShards = previous.Operations, previous.PossiblyStartedShards
			updated.DetachedRows, updated.Definition.Streams = previous.DetachedRows, previous.Definition.Streams
			updated.Definition.SkippedColumnIDs = previous.Definition.SkippedColumnIDs // The entries of format 2 lack them.
			updated.ForeignVersions, updated.TTLReplacedAt = previous.ForeignVersions, previous.TTLReplacedAt
			updated.LossPositions, updated.Discards = previous.LossPositions, previous.Discards
			updated.CanceledCopies = slices.Concat(previous.CanceledCopies, previous.listDetachedCopies(updated.Definition, change.Operations[table.Definition.UUID]))
			updated.Deletes, updated.Definition.DetachVersions = previous.Deletes, previous.Definition.DetachVersions
			if before, after := previous.Definition, updated.Definition; before.TTL != "" && (before.TTL != after.TTL || before.TTLFunctionVersion != after.TTLFunctionVersion) {
				updated.TTLReplacedAt = after.Version
			}
			if name := GetName(previous.Definition); name != GetName(updated.Definition) {
				s.releaseName(previous)
				s.rememberFormerName(previous)
				s.rememberRename(previous, &updated, change.RenameUnixTime)
			}
		}
		if other := s.tables[GetName(updated.Definition)]; other != nil && other.Definition.UUID != updated.Definition.UUID {
			s.releaseName(other) // The change also drops or renames it.
		}
		s.putTable(&updated)
	}
	for _, uuid := range change.DroppedTables {
		if table := s.tablesByUUID[uuid]; table != nil {
			s.releaseName(table)
			s.rememberFormerName(table)
			s.rememberDroppedTable(table)
			delete(s.tablesByUUID, uuid)
		}
		s.tombstones = s.tombstones.add(uuid)
	}
	for uuid, operations := range change.Operations {
		s.updateTable(uuid, func(table *Table) {
			table.Operations = append(table.Operations, operations...)
			table.removeDroppedCopies()
			if (&Table{Operations: operations}).hasDroppedPartitions(nil, 0) {
				table.CopiedSources = nil
			}
			if slices.ContainsFunc(operations, isDetachOrAttach) {
				table.Definition.DetachVersions = table.listDetachVersions()
			}
			growth.RecordOperations(table.Definition, operations)
			table.Definition.Version = max(table.Definition.Version, operations[len(operations)-1].Version)
		})
	}
	for uuid, shards := range change.StartedShards {
		s.updateTable(uuid, func(table *Table) {
			isStarted := func(shard int) bool { return slices.Contains(shards, shard) }
			table.UnstartedShards = slices.DeleteFunc(slices.Clone(table.UnstartedShards), isStarted)
		})
	}
	if change.Archive != nil {
		s.applyArchiveStep(change.Archive)
	}
	if change.Delete != nil {
		s.updateTable(change.Delete.TableUUID, func(table *Table) { table.applyDeleteChange(change.Delete) })
	}
	if record := change.Discard; record != nil {
		s.updateTable(record.TableUUID, func(table *Table) { table.applyDiscard(record) })
	}
	if record := change.Loss; record != nil {
		s.updateTable(record.TableUUID, func(table *Table) { table.applyLoss(record) })
	}
	if record := change.DetachedRows; record != nil {
		s.updateTable(record.TableUUID, func(table *Table) { table.setDetachedRows(record) })
	}
	if streams := change.Streams; streams != nil {
		s.updateTable(streams.TableUUID, func(table *Table) { table.applyStreamChange(streams) })
	}
	if count := change.ForcedGenerationCount; count > 0 {
		rangeCount := (count-1)%maximumColumnRangeCount + 1
		for _, definition := range s.ListStoredTables() {
			s.updateTable(definition.UUID, func(table *Table) {
				foreign := manifest.VersionRange{After: max(table.getLastUsedVersion(), generationVersionCount)}
				firstSkippedVersion := table.getLastUsedVersion() + 1
				table.Definition.Version = table.getLastUsedVersion() + count*generationVersionCount + change.VersionOffset
				abandonArchives(table.Definition, firstSkippedVersion)
				foreign.Before = table.Definition.Version
				table.ForeignVersions = append(slices.Clip(table.ForeignVersions), foreign)
				table.Definition.FenceVersion = table.Definition.Version
				if change.FormatVersion >= clusterformat.Version5 {
					table.reissueDeletes(change.ReopenedDeletes[definition.UUID])
				}
				firstSkippedID := table.Definition.NextColumnID
				table.Definition.NextColumnID += schema.ColumnID(rangeCount*generationColumnIDCount + change.GenerationID%columnIDOffsetCount)
				skipped := schema.ColumnIDRange{Start: firstSkippedID, End: table.Definition.NextColumnID}
				table.Definition.SkippedColumnIDs = append(slices.Clip(table.Definition.SkippedColumnIDs), skipped)
				table.PossiblyStartedShards = table.UnstartedShards
				table.IsTTLSuspended = true
				table.Definition.Streams.NeedsRepair = true
				table.GenerationIDs = append(slices.Clip(table.GenerationIDs), change.GenerationID)
			})
		}
	}
}

// releaseName removes the name of table, unless another table has taken it.
func (s *State) releaseName(table *Table) {
	if name := GetName(table.Definition); s.tables[name] == table {
		s.recordDrop(name)
		delete(s.tables, name)
	}
}

func (s *State) recordDrop(name sql.TableName) {
	s.lastDrop = &tableDrop{name: name, previous: s.lastDrop}
	if target, err := s.Resolve(name); err == nil {
		s.lastDrop.shardCount, s.lastDrop.targetUUID = target.ShardCount, target.UUID
		return
	}
	for drop := s.lastDrop.previous; drop != nil && s.tables[name].Target != nil; drop = drop.previous { // The drop of the target can be pending too.
		if drop.name == *s.tables[name].Target {
			s.lastDrop.shardCount = max(s.lastDrop.shardCount, drop.shardCount)
		}
	}
}

// CountMissingGenerations returns by how much a forced entry must raise the generation for the table's version to pass
// loggedVersion. In a catalog that was confirmed after a group logged it, that is 0 unless its DDL has been given up.
func (t *Table) CountMissingGenerations(loggedVersion uint64) uint64 {
	if loggedVersion <= t.getLastUsedVersion() {
		return 0
	}
	return (loggedVersion-t.getLastUsedVersion())/generationVersionCount + 1
}

func (s *State) putTable(table *Table) {
	s.tables[GetName(table.Definition)], s.tablesByUUID[table.Definition.UUID] = table, table
}

func (s *State) updateTable(uuid string, update func(*Table)) {
	table := s.tablesByUUID[uuid].clone()
	update(table)
	s.putTable(table)
}

// PlanStartedShards returns the change that records that groups have logged a definition, or nil if s records that of all.
func (s *State) PlanStartedShards(groups []manifest.GroupID) *Change {
	change := &Change{Summary: "(shards have started a new table)"}
	if s.AddStartedShards(change, groups); change.StartedShards == nil {
		return nil
	}
	return change
}

// AddStartedShards makes change, which was planned on s, also record that groups have logged a definition.
func (s *State) AddStartedShards(change *Change, groups []manifest.GroupID) {
	for _, group := range groups {
		table, shards := s.tablesByUUID[group.Table], change.StartedShards[group.Table]
		index, isListed := slices.BinarySearch(shards, group.Shard)
		if isListed || table == nil || table.IsStarted(group.Shard) || slices.Contains(change.DroppedTables, group.Table) {
			continue
		}
		if change.StartedShards == nil {
			change.StartedShards = map[string][]int{}
		}
		change.StartedShards[group.Table] = slices.Insert(shards, index, group.Shard)
	}
}

// tombstoneSet is an immutable set of table UUIDs. Its maps are in descending order of size, and merge like the digits of
// a binary counter, so that an addition copies a logarithmic number of elements on average.
type tombstoneSet []map[string]bool

func (t tombstoneSet) add(uuid string) tombstoneSet {
	merged := map[string]bool{uuid: true}
	for ; len(t) > 0 && len(t[len(t)-1]) <= len(merged); t = t[:len(t)-1] {
		maps.Copy(merged, t[len(t)-1])
	}
	return append(slices.Clip(t), merged)
}

func (t tombstoneSet) contains(uuid string) bool {
	return slices.ContainsFunc(t, func(uuids map[string]bool) bool { return uuids[uuid] })
}
