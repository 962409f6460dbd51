// Package schema defines tables as plain data. Expressions are SQL text, so that storage and
// replication carry a schema without depending on the SQL packages.
package schema

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// ColumnID identifies a column within a table. IDs start at 1 and are never reused.
type ColumnID uint32

// ColumnIDRange is the IDs from Start to before End.
type ColumnIDRange struct {
	Start ColumnID `json:"start"`
	End   ColumnID `json:"end"`
}

// DefaultKind says how a column gets a value that the insert does not supply.
type DefaultKind string

// The default kinds.
const (
	NoDefault    DefaultKind = ""
	Default      DefaultKind = "DEFAULT"
	Materialized DefaultKind = "MATERIALIZED"
)

// Column is one stored column.
type Column struct {
	ID          ColumnID     `json:"id"`
	Name        string       `json:"name"`
	Type        *column.Type `json:"type"`
	DefaultKind DefaultKind  `json:"default_kind,omitempty"`
	Expression  string       `json:"expression,omitempty"`
	// Hidden marks a materialized column that holds a sort key expression, so that a merge evaluates no
	// SQL. Its Name is the expression. Users cannot see or select it.
	Hidden  bool   `json:"hidden,omitempty"`
	Comment string `json:"comment,omitempty"`
	Codec   string `json:"codec,omitempty"` // As declared. The encoder chooses its own encodings.
	// FunctionVersion is that of the statement that defined Expression. Version 3 was recorded only by ADD COLUMN, and earlier
	// versions never. In Deduplication.DroppedColumns it is FunctionVersion3, or 0 if an earlier release dropped the column.
	// Without an Expression, see layout.HasMinimumDateDefault.
	FunctionVersion int `json:"function_version,omitempty"`
	// SimpleFunction is f of SimpleAggregateFunction(f, Type). IsSummed marks a column that SummingMergeTree adds up.
	SimpleFunction string `json:"simple_function,omitempty"`
	IsSummed       bool   `json:"is_summed,omitempty"`
	// IsNested marks an array such as n.a that must have the sizes of the other marked arrays with its prefix.
	IsNested bool `json:"is_nested,omitempty"`
	// EarlierTypes has the types that MODIFY COLUMN has replaced, the oldest first. It omits an enum that has only gained members.
	EarlierTypes []EarlierType `json:"earlier_types,omitempty"`
	// PartDefault, if not nil, replaces Type and Expression for the parts that lack the column.
	PartDefault *PartDefault `json:"part_default,omitempty"`
}

// Table is the definition of a table at one version. It is immutable and shared by pointer.
type Table struct {
	UUID     string `json:"uuid"`
	Database string `json:"database"`
	Name     string `json:"name"`
	// Version numbers the DDL operations on the table, from 1 for its creation. It only increases.
	Version uint64 `json:"version"`
	// FenceVersion is the version of the last change of the table's columns or shards, or of the names that resolve to it.
	// A shard refuses a request that was planned before it.
	FenceVersion uint64 `json:"fence_version,omitempty"`
	// ShardCount only increases. The table uses shards 1 to ShardCount.
	ShardCount   int        `json:"shard_count"`
	Columns      []Column   `json:"columns"`
	NextColumnID ColumnID   `json:"next_column_id"`
	PartitionBy  []string   `json:"partition_by,omitempty"` // One expression for each element of the key.
	SortKey      []ColumnID `json:"sort_key,omitempty"`
	TTL          string     `json:"ttl,omitempty"`
	// PartitionFunctionVersion and TTLFunctionVersion are those of the statements that defined the clauses, or 0 before version 4.
	PartitionFunctionVersion int `json:"partition_function_version,omitempty"`
	TTLFunctionVersion       int `json:"ttl_function_version,omitempty"`
	// ExpiresRows says that the TTL also removes the expired rows of parts that have others.
	ExpiresRows bool `json:"expires_rows,omitempty"`
	// Engine, PrimaryKey, Settings and Comment are kept as declared, for SHOW CREATE TABLE.
	Engine     string            `json:"engine"`
	PrimaryKey string            `json:"primary_key,omitempty"`
	Settings   map[string]string `json:"settings,omitempty"`
	Comment    string            `json:"comment,omitempty"`

	Aliases  []Alias `json:"aliases,omitempty"` // By Position.
	Indexes  []Index `json:"indexes,omitempty"`
	SampleBy string  `json:"sample_by,omitempty"`

	// FormerNames has one element for each RENAME COLUMN, in order.
	FormerNames []FormerName `json:"former_names,omitempty"`

	// Growths lists each increase of ShardCount, in order.
	Growths []Growth `json:"growths,omitempty"`
	// LastDropVersion is the version of the last REPLACE PARTITION, of a later recorded loss, or of a later drop in a table with Growths, or 0. See growth.CheckRead.
	LastDropVersion uint64 `json:"last_drop_version,omitempty"`

	Replacing   *Replacing   `json:"replacing,omitempty"`
	Projections []Projection `json:"projections,omitempty"`
	// Rollups has the views from stored tables that read or write the table. RollupVersion is the version at which they last changed the
	// rows that a read derives. A shard refuses such a read if it was planned earlier.
	Rollups       []Rollup `json:"rollups,omitempty"`
	RollupVersion uint64   `json:"rollup_version,omitempty"`
	Seal          *Seal    `json:"seal,omitempty"`
	// AbandonedVersions holds the versions of a target that forced generations have skipped. See IsAbandonedArchive.
	AbandonedVersions []InsertRange `json:"abandoned_versions,omitempty"`

	Replacements Replacements `json:"replacements,omitzero"`
	Deletes      Deletes      `json:"deletes,omitzero"`
	// Restored is set for a table that RESTORE has created.
	Restored *Restored `json:"restored,omitempty"`
	// SkippedColumnIDs holds the ranges that forced generations have skipped. Only abandoned DDL has used them.
	SkippedColumnIDs []ColumnIDRange `json:"skipped_column_ids,omitempty"`

	Deduplication Deduplication `json:"deduplication,omitzero"`
	QueueState    QueueState    `json:"queue_state,omitempty"`
	// Streams follows from the entries of the catalog, and is absent from the definition that a shard logs. See GetStreamCatalog.
	Streams StreamCatalog `json:"-"`
	// DetachVersions follows from the entries too.
	DetachVersions DetachVersions `json:"-"`
	// RequiresBackupList has no effect. The definitions of 76083bc have it.
	RequiresBackupList bool `json:"requires_backup_list,omitempty"`
	// RequiresTargetScope is set for a Distributed table from cluster format version 4. A read or a removal that names its
	// target must then say whether it means one shard or all.
	RequiresTargetScope bool `json:"requires_target_scope,omitempty"`
	// View is set for a materialized view, which has no shards. Columns is then the result of its query.
	View *View `json:"view,omitempty"`
	// NamedQuery is set for a plain view or a dictionary, which has no shards either.
	NamedQuery *NamedQuery `json:"named_query,omitempty"`
	// ReadFenceVersion is the version at which a NamedQuery that read the table was last replaced, renamed or dropped. A shard refuses a
	// query that was planned before it, and still takes such an insert.
	ReadFenceVersion uint64 `json:"read_fence_version,omitempty"`
}

// GetQualifiedName returns "database.table" without quotes, for messages and metrics.
func (t *Table) GetQualifiedName() string { return t.Database + "." + t.Name }

// FindColumn returns the visible column with the given name, or nil.
func (t *Table) FindColumn(name string) *Column {
	return t.findColumn(func(c Column) bool { return c.Name == name && !c.Hidden })
}

// FindColumnByID returns the column with the given ID, or nil.
func (t *Table) FindColumnByID(id ColumnID) *Column {
	return t.findColumn(func(c Column) bool { return c.ID == id })
}

// HasAssignedColumnID reports whether id is that of a column which the table has, or which its history has dropped.
func (t *Table) HasAssignedColumnID(id ColumnID) bool {
	return id < t.NextColumnID && !slices.ContainsFunc(t.SkippedColumnIDs, func(r ColumnIDRange) bool { return r.Start <= id && id < r.End })
}

// HasDroppedColumns reports whether the history of the table has dropped a column.
func (t *Table) HasDroppedColumns() bool {
	assignedCount := t.NextColumnID - 1
	for _, skipped := range t.SkippedColumnIDs {
		assignedCount -= skipped.End - skipped.Start
	}
	for _, c := range t.Columns {
		assignedCount -= ColumnID(len(c.EarlierTypes))
	}
	return int(assignedCount) > len(t.Columns)
}

func (t *Table) findColumn(matches func(Column) bool) *Column {
	if index := slices.IndexFunc(t.Columns, matches); index >= 0 {
		return &t.Columns[index]
	}
	return nil
}

// Defaults computes the columns that were added to a table after a part was written.
// It is safe for concurrent use.
type Defaults interface {
	// GetDependencies returns the columns that the default expression of id reads.
	GetDependencies(id ColumnID) []ColumnID
	// ComputeDefault returns rowCount values of id. inputs match GetDependencies(id).
	ComputeDefault(ctx context.Context, id ColumnID, inputs []column.Vector, rowCount int) (column.Vector, error)
}

// BlockID is the deduplication key of an insert: a hash of its token or of its content.
type BlockID [16]byte

// ContentHash is a hash of the values that an insert supplied, independent of format and column order.
type ContentHash [16]byte
