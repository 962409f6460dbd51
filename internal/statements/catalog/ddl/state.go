// Package ddl holds the content of the catalog, and plans statements, as pure functions: no I/O, clock or randomness.
//
// Plan turns a statement into a Change, and State.Apply gives the catalog after it. Each change of a stored table, and each
// operation on its partitions, takes the table's next schema.Table.Version.
package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/sql"
)

// The databases that always exist.
const (
	DefaultDatabase = "default"
	SystemDatabase  = "system"
)

// Database is a namespace of tables.
type Database struct {
	Name    string `json:"name"`
	Comment string `json:"comment,omitempty"`
}

// Table is a stored table, a Distributed table, an input table, a view or a dictionary.
type Table struct {
	// Definition is the newest version. A Distributed table has only an identity, an Engine and a Comment,
	// and the names and types of its declared columns until its target is created.
	Definition *schema.Table `json:"definition"`
	// Target is the table for which a Distributed table is another name. It is nil for a stored table.
	Target *sql.TableName `json:"target,omitempty"`
	// UnstartedShards lists the shards whose group is not known to have logged the creation of the table.
	UnstartedShards []int `json:"unstarted_shards,omitempty"`
	// PossiblyStartedShards were unstarted at the last forced generation, which can have given up the record of their start.
	PossiblyStartedShards []int `json:"-"`
	// Operations holds every partition operation after the version OperationsAfter, in order. A Change adds to them separately.
	Operations      []manifest.PartitionOperation `json:"-"`
	OperationsAfter uint64                        `json:"operations_after,omitempty"`
	// Deletes holds every delete, in order. A Change adds to them separately.
	Deletes []schema.Delete `json:"-"`
	// CanceledCopies follows from the changes. It has the canceled copies whose rows no operation has dropped.
	CanceledCopies []CanceledCopy `json:"-"`
	// ReservedVersion bounds the versions that a group can have logged under format 1. New versions are above it.
	ReservedVersion uint64 `json:"reserved_version,omitempty"`
	// IsTTLSuspended holds from a forced generation until MODIFY TTL or REMOVE TTL.
	IsTTLSuspended bool     `json:"is_ttl_suspended,omitempty"`
	GenerationIDs  []uint64 `json:"generation_ids,omitempty"` // See manifest.Table.
	// ForeignVersions and TTLReplacedAt follow from the changes. See manifest.Table.
	ForeignVersions []manifest.VersionRange `json:"-"`
	TTLReplacedAt   uint64                  `json:"-"`
	// DetachedRows holds the records by shard. Only a table with OperationsAfter has any. A Change adds them separately.
	DetachedRows map[int]*manifest.DetachedRows `json:"-"`
	// LossPositions holds each manifest.Table.LossPosition, by shard. A Change adds them separately.
	LossPositions map[int]manifest.Position `json:"-"`
	// Discards holds each manifest.Table.Discards, by shard. A Change adds them separately.
	Discards map[int][]manifest.Discard `json:"-"`
	// PassedFenceVersion is a version whose fence all shards have passed, or 0. See window.IsFenceInWindow.
	PassedFenceVersion uint64 `json:"passed_fence_version,omitempty"`
	// KafkaPassword and IsStopped belong to a Kafka table, and KafkaTopics, by MakeKafkaTopicKey, to the target of its view.
	KafkaPassword string                `json:"kafka_password,omitempty"`
	IsStopped     bool                  `json:"is_stopped,omitempty"`
	KafkaTopics   map[string]KafkaTopic `json:"kafka_topics,omitempty"`
	// BackupDestinations names the destinations in which each DELETE is recorded, because they can have earlier rows of the table.
	BackupDestinations []string `json:"backup_destinations,omitempty"`
	// BackupDestinationIDs has, by name, the ID that a destination must show before a write. It needs cluster format version 5.
	BackupDestinationIDs map[string]string `json:"backup_destination_ids,omitempty"`
	// CopiedSources has the restored copies of other tables from which the table has got rows since its last TRUNCATE, each with only its
	// identity and its Restored at that time. It needs cluster format version 5.
	CopiedSources []*schema.Table `json:"copied_sources,omitempty"`
}

// IsStored reports whether the table has rows of its own.
func (t *Table) IsStored() bool {
	return t.Target == nil && t.Definition.View == nil && t.Definition.NamedQuery == nil && !t.Definition.IsInput()
}

// HasGroup reports whether the table stores rows in shard.
func (t *Table) HasGroup(shard int) bool { return shard <= t.Definition.ShardCount }

// IsStarted reports whether the group of shard is known to have logged a definition.
func (t *Table) IsStarted(shard int) bool { return !slices.Contains(t.UnstartedShards, shard) }

// IsGroupNew reports whether the group of shard is known to have taken no insert.
func (t *Table) IsGroupNew(shard int) bool {
	return !t.IsStarted(shard) && !slices.Contains(t.PossiblyStartedShards, shard)
}

// BuildGroupTable returns what the group of shard needs to know of the table.
func (t *Table) BuildGroupTable(shard int) *manifest.Table {
	return &manifest.Table{
		Version: t.Definition.Version, FenceVersion: t.Definition.FenceVersion, Definition: encodeLoggedDefinition(t.Definition),
		Operations: slices.Clip(t.Operations), OperationsAfter: t.OperationsAfter, Deletes: slices.Clip(t.Deletes),
		IsStarted: t.IsStarted(shard), IsTTLSuspended: t.IsTTLSuspended, GenerationIDs: t.GenerationIDs,
		ForeignVersions: t.ForeignVersions, TTLReplacedAt: t.TTLReplacedAt,
		DetachedRows: t.DetachedRows[shard], Shard: shard, Streams: t.Definition.GetStreamCatalog(), Views: describeViews(t.Definition),
		HasGrown: t.Definition.Growths != nil, StartVersion: growth.GetStartVersion(t.Definition, shard), LossPosition: t.LossPositions[shard],
		RestoredLoss: t.Definition.FindRestoredLoss(shard), RestoredDrops: t.Definition.Restored.GetDroppedPartitionIDs(), Discards: t.Discards[shard],
	}
}

func (t *Table) getLastUsedVersion() uint64 { return max(t.Definition.Version, t.ReservedVersion) }

// clone returns a shallow copy of t and of its definition.
func (t *Table) clone() *Table {
	table, definition := *t, *t.Definition
	table.Definition = &definition
	return &table
}

// State is the catalog at one version. It is immutable and shared by pointer.
type State struct {
	Version uint64 // The number of changes that have been applied.
	// FormatVersion is the cluster format version, or 0 before the first finalization. A node adopts it, and keeps it if DDL is given up.
	FormatVersion clusterformat.Version
	// DigestKey is a random secret for schema.MakeKeyedDigest. It is empty before the first finalization.
	DigestKey string
	// Nodes lists the added and the replaced nodes, in order. UsedShardCount is the greatest shard count that a table has had.
	Nodes          []membership.Record
	UsedShardCount int

	databases    map[string]*Database
	tables       map[sql.TableName]*Table
	tablesByUUID map[string]*Table
	tombstones   tombstoneSet
	lastDrop     *tableDrop

	lastDroppedTable *droppedTable
	lastFormerName   *formerName
	lastRename       *tableRename
}

// tableDrop is an element of the immutable list of dropped tables, which starts with the latest.
type tableDrop struct {
	name       sql.TableName
	shardCount int
	targetUUID string // Of the stored table that name referred to, if any.
	previous   *tableDrop
}

// NewState returns the catalog before its first change.
func NewState() *State {
	return &State{
		databases: map[string]*Database{DefaultDatabase: {Name: DefaultDatabase}, SystemDatabase: {Name: SystemDatabase}},
		tables:    map[sql.TableName]*Table{}, tablesByUUID: map[string]*Table{},
	}
}

// FindDatabase returns the database with the given name, or nil.
func (s *State) FindDatabase(name string) *Database { return s.databases[name] }

// ListDatabases returns the databases, ordered by name.
func (s *State) ListDatabases() []*Database {
	return slices.SortedFunc(maps.Values(s.databases), func(a, b *Database) int { return strings.Compare(a.Name, b.Name) })
}

// FindTable returns the table with the given qualified name, or nil. It does not follow a Distributed table.
func (s *State) FindTable(name sql.TableName) *Table { return s.tables[name] }

// FindTableByUUID returns the table with the given UUID, or nil.
func (s *State) FindTableByUUID(uuid string) *Table { return s.tablesByUUID[uuid] }

// HasGroup reports whether the table with the given UUID exists, and stores rows in shard.
func (s *State) HasGroup(uuid string, shard int) bool {
	return s.tablesByUUID[uuid] != nil && s.tablesByUUID[uuid].HasGroup(shard)
}

// ListTables returns the tables of all kinds, ordered by database and name.
func (s *State) ListTables() []*Table {
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *Table) int { return compareNames(a.Definition, b.Definition) })
}

func compareNames(a, b *schema.Table) int {
	return cmp.Or(strings.Compare(a.Database, b.Database), strings.Compare(a.Name, b.Name))
}

// ListStoredTables returns the definitions of the stored tables, ordered by database and name.
func (s *State) ListStoredTables() []*schema.Table {
	var definitions []*schema.Table
	for _, table := range s.ListTables() {
		if table.IsStored() {
			definitions = append(definitions, table.Definition)
		}
	}
	return definitions
}

// IsDropped reports whether the table with the given UUID has a tombstone.
func (s *State) IsDropped(uuid string) bool { return s.tombstones.contains(uuid) }

// CountPendingOperations returns how many operations a group of the table has to log if it is at groupVersion. Changes of
// the definition after the last partition operation count as one.
func (s *State) CountPendingOperations(tableUUID string, groupVersion uint64) int {
	table := s.tablesByUUID[tableUUID]
	if table == nil || groupVersion >= table.Definition.Version {
		return 0
	}
	pending := (&manifest.Table{Operations: table.Operations}).ListOperationsAfter(groupVersion)
	if len(pending) > 0 && pending[len(pending)-1].Version == table.Definition.Version {
		return len(pending)
	}
	return len(pending) + 1
}

// CheckDatabase returns an UnknownDatabase error unless the database exists.
func (s *State) CheckDatabase(name string) error {
	if s.databases[name] == nil {
		return errcode.New(errcode.UnknownDatabase, "Database %.300s does not exist", sql.QuoteName(name))
	}
	return nil
}

// GetTable is FindTable with an UnknownDatabase or UnknownTable error.
func (s *State) GetTable(name sql.TableName) (*Table, error) {
	if table := s.tables[name]; table != nil {
		return table, nil
	}
	if err := s.CheckDatabase(name.Database); err != nil {
		return nil, err
	}
	return nil, errcode.New(errcode.UnknownTable, "Table %.600s does not exist", name)
}

// Resolve returns the stored table that a qualified name refers to.
func (s *State) Resolve(name sql.TableName) (*schema.Table, error) {
	table, err := s.GetTable(name)
	if err != nil {
		return nil, err
	}
	if table.IsStored() {
		return table.Definition, nil
	}
	if table.Definition.IsInput() {
		return nil, newInputTableError(table.Definition)
	}
	if table.Definition.NamedQuery != nil {
		return nil, newNamedQueryError(table.Definition)
	}
	if table.Definition.View != nil {
		return s.resolveView(table.Definition)
	}
	if target := s.tables[*table.Target]; target != nil && target.IsStored() {
		return target.Definition, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "Table %s, the target of the Distributed table %s, does not exist as a stored table",
		table.Target, name)
}

// resolveColumns is Resolve for a statement that also accepts an input table.
func (s *State) resolveColumns(name sql.TableName) (*schema.Table, error) {
	if table := s.FindInputTable(name); table != nil {
		return table.Definition, nil
	}
	return s.Resolve(name)
}

// Describe returns the definition that users see: for a Distributed table, its own with the columns of its target.
func (s *State) Describe(table *Table) *schema.Table {
	target, err := s.Resolve(GetName(table.Definition))
	if table.Target == nil || err != nil {
		return table.Definition
	}
	described := *table.Definition
	described.Columns, described.Aliases = target.Columns, target.Aliases
	return &described
}

// Qualify returns name with its database, which defaults to sessionDatabase and then to DefaultDatabase.
func Qualify(name sql.TableName, sessionDatabase string) sql.TableName {
	name.Database = cmp.Or(name.Database, sessionDatabase, DefaultDatabase)
	return name
}
