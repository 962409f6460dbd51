// Package ddl holds the decisions of the catalog as pure functions: no I/O, clock or randomness.
//
// The catalog is the record map of the catalog group:
//
//	version                       the version of the catalog group
//	entry/<version modulo 64>     the UUID of a recent entry, by which its author learns an unknown outcome
//	database/<name>               a Database
//	table/<uuid>                  a Table: the newest definition, and which shards have not yet started
//	operation/<uuid>/<version>    an Operation that some of the table's groups may not have logged yet
//	tombstone/<uuid>              a dropped table; permanent
//
// Plan turns a statement into the next catalog entry. An entry that changes a stored table gives it a higher
// schema.Table.Version and records an Operation under that number. PlanGroupChange tells a group which operation
// to log next. Both results are compare-and-swap changes, so any number of nodes can submit them concurrently
// and each is logged once, in order. PlanPruning removes the operations that every group has logged.
package ddl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// The databases that always exist.
const (
	DefaultDatabase = "default"
	SystemDatabase  = "system"
)

// Record keys and their prefixes.
const (
	versionKey      = "version"
	entryPrefix     = "entry/"
	databasePrefix  = "database/"
	tablePrefix     = "table/"
	operationPrefix = "operation/"
	tombstonePrefix = "tombstone/"
)

// Records maps keys to JSON values. In an update, an empty value deletes its key.
type Records = map[string][]byte

// Database is a namespace of tables.
type Database struct {
	Name    string `json:"name"`
	Comment string `json:"comment,omitempty"`
}

// Table is a stored table or a Distributed table.
type Table struct {
	// Definition is the newest version. A Distributed table has only an identity, an Engine and a Comment.
	Definition *schema.Table `json:"definition"`
	// Target is the table for which a Distributed table is another name. It is nil for a stored table.
	Target *sql.TableName `json:"target,omitempty"`
	// UnstartedShards lists the shards whose group is not known to have logged the creation of the table.
	UnstartedShards []int `json:"unstarted_shards,omitempty"`
	// RecentOperations holds every drop, detach and attach after the version RecentAfter, in order. They outlive
	// their Operation, because a group can lose them again when an operator assumes a replica lost.
	RecentOperations []RecentOperation `json:"recent_operations,omitempty"`
	RecentAfter      uint64            `json:"recent_after,omitempty"`
}

// RecentOperation is an Operation without its definition.
type RecentOperation struct {
	Kind        OperationKind `json:"kind"`
	PartitionID string        `json:"partition_id,omitempty"`
	Version     uint64        `json:"version"`
}

// HasGroup reports whether the table stores rows in shard.
func (t *Table) HasGroup(shard int) bool { return shard <= t.Definition.ShardCount }

// OperationKind says what an Operation does besides setting the definition.
type OperationKind string

// The operation kinds.
const (
	SetDefinition   OperationKind = "set_definition"
	DropPartition   OperationKind = "drop_partition"
	DetachPartition OperationKind = "detach_partition"
	AttachPartition OperationKind = "attach_partition"
	StopMerges      OperationKind = "stop_merges"
	StartMerges     OperationKind = "start_merges"
)

// Operation is one numbered change of a table. Definition.Version is its number.
type Operation struct {
	Kind        OperationKind `json:"kind"`
	Definition  *schema.Table `json:"definition"`
	PartitionID string        `json:"partition_id,omitempty"` // Empty means all partitions.
	// PreviousVersion is the number of the operation before it. The numbers are not consecutive.
	PreviousVersion uint64 `json:"previous_version,omitempty"`
}

func getOperationKey(table *schema.Table) string {
	return fmt.Sprintf("%s%s/%d", operationPrefix, table.UUID, table.Version)
}

// State is the catalog at one version. It is immutable and shared by pointer.
type State struct {
	// Version is 0 while the records are not a whole catalog: before and during PlanAdoption.
	Version uint64
	Records Records

	decoded    map[string]any // The decoded form of Records, which the next State reuses.
	databases  map[string]*Database
	tables     map[sql.TableName]*Table
	operations map[string][]*Operation // By table UUID, in order.
}

// Decode returns the state that records describe. It reuses the unchanged values of previous, which can be nil.
func Decode(records Records, previous *State) (*State, error) {
	s := &State{
		Records: records, decoded: make(map[string]any, len(records)),
		databases:  map[string]*Database{DefaultDatabase: {Name: DefaultDatabase}, SystemDatabase: {Name: SystemDatabase}},
		tables:     map[sql.TableName]*Table{},
		operations: map[string][]*Operation{},
	}
	for key, value := range records {
		if previous != nil && bytes.Equal(previous.Records[key], value) {
			s.decoded[key] = previous.decoded[key]
		} else if err := s.decodeRecord(key, value); err != nil {
			return nil, errcode.New(errcode.CorruptedData, "catalog record %q: %w", key, err)
		}
		switch record := s.decoded[key].(type) {
		case *uint64:
			s.Version = *record
		case *Database:
			s.databases[record.Name] = record
		case *Table:
			s.tables[GetName(record.Definition)] = record
		case *Operation:
			s.operations[record.Definition.UUID] = append(s.operations[record.Definition.UUID], record)
		}
	}
	for _, operations := range s.operations {
		slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Definition.Version, b.Definition.Version) })
	}
	return s, nil
}

func (s *State) decodeRecord(key string, value []byte) error {
	switch {
	case key == versionKey:
		s.decoded[key] = new(uint64)
	case strings.HasPrefix(key, databasePrefix):
		s.decoded[key] = &Database{}
	case strings.HasPrefix(key, tablePrefix):
		s.decoded[key] = &Table{Definition: &schema.Table{}}
	case strings.HasPrefix(key, operationPrefix):
		s.decoded[key] = &Operation{Definition: &schema.Table{}}
	default:
		return nil
	}
	return json.Unmarshal(value, s.decoded[key])
}

func encodeRecord(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode catalog record of type %T: %v", value, err))
	}
	return encoded
}

// ApplyUpdate returns a copy of records with update applied.
func ApplyUpdate(records, update Records) Records {
	result := make(Records, len(records)+len(update))
	maps.Copy(result, records)
	for key, value := range update {
		if len(value) == 0 {
			delete(result, key)
		} else {
			result[key] = value
		}
	}
	return result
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
func (s *State) FindTableByUUID(uuid string) *Table {
	table, _ := s.decoded[tablePrefix+uuid].(*Table)
	return table
}

// ListTables returns the stored and the Distributed tables, ordered by database and name.
func (s *State) ListTables() []*Table {
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *Table) int {
		return cmp.Or(strings.Compare(a.Definition.Database, b.Definition.Database), strings.Compare(a.Definition.Name, b.Definition.Name))
	})
}

// ListStoredTables returns the definitions of the stored tables, ordered by database and name.
func (s *State) ListStoredTables() []*schema.Table {
	var definitions []*schema.Table
	for _, table := range s.ListTables() {
		if table.Target == nil {
			definitions = append(definitions, table.Definition)
		}
	}
	return definitions
}

// IsDropped reports whether the table with the given UUID has a tombstone.
func (s *State) IsDropped(uuid string) bool { return s.Records[tombstonePrefix+uuid] != nil }

// ListPendingTables returns the UUIDs of the tables that have operations, in order.
func (s *State) ListPendingTables() []string { return slices.Sorted(maps.Keys(s.operations)) }

// CountPendingOperations returns how many operations a group of the table has to log if it is at groupVersion.
func (s *State) CountPendingOperations(tableUUID string, groupVersion uint64) (count int) {
	for change := s.PlanGroupChange(tableUUID, groupVersion); change != nil; change = s.PlanGroupChange(tableUUID, change.Version) {
		count++
	}
	return count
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
	if table.Target == nil {
		return table.Definition, nil
	}
	if target := s.tables[*table.Target]; target != nil && target.Target == nil {
		return target.Definition, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "Table %s, the target of the Distributed table %s, does not exist as a stored table",
		table.Target, name)
}

// Describe returns the definition that users see: for a Distributed table, its own with the columns of its target.
func (s *State) Describe(table *Table) *schema.Table {
	target, err := s.Resolve(GetName(table.Definition))
	if table.Target == nil || err != nil {
		return table.Definition
	}
	described := *table.Definition
	described.Columns = target.Columns
	return &described
}

// Qualify returns name with its database, which defaults to sessionDatabase and then to DefaultDatabase.
func Qualify(name sql.TableName, sessionDatabase string) sql.TableName {
	name.Database = cmp.Or(name.Database, sessionDatabase, DefaultDatabase)
	return name
}
