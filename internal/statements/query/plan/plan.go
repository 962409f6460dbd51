// Package plan turns a SELECT into a pipeline: a source of rows and a list of steps.
//
// The analyzer resolves names, aliases, parameters and subqueries, so the expressions of a plan hold only
// literals, function calls and the names of columns and constants. Those names are unique within a
// statement. A step can therefore move past another without renaming, and a subquery in FROM is just the
// first steps of its parent's pipeline. optimizePipeline moves filters toward the source and removes unused columns.
// Split says which steps the shards run. The types of this file are sent to the shards as CBOR.
package plan

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// Expression is a resolved expression. It is encoded as SQL text.
type Expression struct {
	sql.Expression
}

// MarshalText implements encoding.TextMarshaler. An absent expression is empty.
func (e Expression) MarshalText() ([]byte, error) {
	if e.Expression == nil {
		return nil, nil
	}
	return []byte(sql.FormatExpression(e.Expression)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Expression) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		e.Expression, err = sql.ParseFormattedExpression(string(text))
	}
	return err
}

// Pipeline is a source and the steps that its rows pass through.
type Pipeline struct {
	Source Source
	Steps  []Step
	// Output lists the columns of the result. A name can repeat.
	Output []string

	followsOutput bool // The result of its statement can have begun when it runs, so that cannot start again.
}

// Source has exactly one of Table, Virtual, Numbers and Union.
type Source struct {
	Table   *Table
	Virtual *sql.TableName
	Numbers *Numbers
	Union   []*Pipeline `cbor:"-"` // The Output of each matches Columns by position.
	Columns []SourceColumn
	Scope   Scope
	// Inserts, if not nil, selects the rows of Table from which a materialized view derives its own.
	Inserts *schema.InsertRange `cbor:",omitempty"`
	// Projection, if not nil, can answer the first aggregation of the steps.
	Projection *ProjectionRead `cbor:",omitempty"`
	// OmitsRejectedInserts exempts the read from the read_rejected_inserts of its statement, as for the source of a dictionary.
	OmitsRejectedInserts bool `cbor:"-"`

	isTargetOfViews bool         // Union has the stored and the derived rows of one table.
	collapse        *collapse    // Set if optimizePipeline may remove those steps.
	derivation      *derivation  // Set with Inserts.
	replacement     *replacement // Set until optimizePipeline has shortened it.
}

// Scope says which nodes read a source.
type Scope uint8

// The scopes.
const (
	ThisNode Scope = iota
	OneReplicaPerShard
	AllReplicas
)

// SourceColumn is a column that a source produces.
type SourceColumn struct {
	column.Field
	// TableName is the name of the column in its table. ID is set for a stored table.
	TableName string
	ID        schema.ColumnID
}

// Table is a stored table at the version that the analyzer saw.
type Table struct {
	UUID       string
	Name       sql.TableName
	Version    uint64
	ShardCount int
	// LastDropVersion is that of schema.Table.
	LastDropVersion uint64 `cbor:",omitempty"`

	definition *schema.Table
}

func newTable(name sql.TableName, stored *schema.Table) *Table {
	return &Table{UUID: stored.UUID, Name: name, Version: stored.Version, ShardCount: stored.ShardCount, LastDropVersion: stored.LastDropVersion, definition: stored}
}

// GetDefinition returns nil on any other node than the one that has planned the query.
func (t *Table) GetDefinition() *schema.Table { return t.definition }

// Numbers is the sequence Start, Start+1, ... It has at most one column.
type Numbers struct {
	Start, Count uint64
	IsParallel   bool
}

// Step has exactly one of the fields before Output.
type Step struct {
	Filter    *Expression
	Compute   []NamedExpression // Adds columns.
	ArrayJoin *ArrayJoin
	Join      *Join
	Expand    *Expand
	Aggregate *Aggregate
	Fallback  *Fallback `cbor:"-"`
	Window    *Window   `cbor:"-"`
	Distinct  *Distinct
	Sort      *Sort
	Fill      *Fill
	LimitBy   *LimitBy
	Limit     *Limit

	// Output lists the columns that later steps use. optimizePipeline sets it.
	Output []string
	// CountsRows says that the input of the step is reported as rows_before_limit_at_least.
	CountsRows bool
	// ReadsAllRows says that a Limit does not stop its input, so that the count is exact.
	ReadsAllRows bool `cbor:"-"`
}

// NamedExpression defines a column.
type NamedExpression struct {
	Name       string
	Expression Expression
}

// ArrayJoin repeats each row for each element of Arrays, which have equal lengths.
type ArrayJoin struct {
	Arrays   []string
	Elements []string // The new column for each of Arrays.
	IsLeft   bool     // An empty array gives one row with default elements.
	// IsCount says that Arrays is one UInt64 column, which holds how often to repeat each row, and that there are no Elements. Only a
	// coordinator runs such a step.
	IsCount bool `cbor:"-"`
}

// Join is a hash join. The rows of Right are collected first, under the name RightName.
type Join struct {
	Kind       sql.JoinKind // Inner, left, right or full.
	Strictness sql.JoinStrictness
	Right      *Pipeline `cbor:"-"`
	RightName  string
	// LeftKeys and RightKeys have pairwise equal types. Without keys, every pair of rows is a candidate.
	LeftKeys, RightKeys []string
	Condition           Expression // Optional. It must also hold for a pair to match.
	// CopyKeys gives the LeftKeys of an unmatched right row the values of its RightKeys, for USING.
	CopyKeys bool
	AsOf     *AsOf // Set for the strictness ASOF.

	movedConditionCount int // The conditions of later filters that have moved to Right.
}

// NeedsAllRows reports whether the result for a row depends on the other rows of the left side.
func (j *Join) NeedsAllRows() bool {
	return j.KeepsRightRows() || j.isInnerAny()
}

func (j *Join) isInnerAny() bool { return j.Kind == sql.InnerJoin && j.Strictness == sql.JoinAny }

// KeepsRightRows reports whether unmatched rows of the right side are part of the result.
func (j *Join) KeepsRightRows() bool { return j.Kind == sql.RightJoin || j.Kind == sql.FullJoin }

// Aggregate groups rows. Its columns are Keys, then one for each of Calls.
type Aggregate struct {
	Keys  []string
	Calls []AggregateCall
	// WithTotals adds a totals row over the groups that satisfy TotalsFilter, which is optional.
	WithTotals   bool
	TotalsFilter Expression
	// IsPerShard says that the result may have a row for each shard and group, as that of a materialized view.
	IsPerShard bool `cbor:",omitempty"`
	// AllowsPartialCounts says that the only call is count(), and that the result may divide it among several rows with the same keys.
	AllowsPartialCounts bool `cbor:"-"`
}

// AggregateCall is Function(Parameters)(Arguments) AS Name.
type AggregateCall struct {
	Name       string
	Function   string
	Parameters []float64
	Arguments  []string
}

// Distinct keeps the first row with each value of Keys.
type Distinct struct {
	Keys []string
}

// Sort orders rows.
type Sort struct {
	Keys []SortKey
	// Limit, if not 0, says that only this many rows are needed.
	Limit uint64
}

// SortKey is one column of ORDER BY.
type SortKey struct {
	Name                   string
	Descending, NullsFirst bool
}

// Fill inserts the missing values of Key into sorted rows, separately for each value of Prefix.
type Fill struct {
	Prefix   []string
	Key      SortKey
	From, To Expression // Optional constants of the type of Key, without Nullable.
	Next     Expression // The value after that of the column Key.
}

// LimitBy applies Limit to the rows with each value of Keys.
type LimitBy struct {
	Keys  []string
	Limit Limit
}

// Limit skips Offset rows and keeps Count.
type Limit struct {
	Offset, Count uint64
}

// GetEnd returns Offset + Count, or the largest uint64 if that overflows.
func (l Limit) GetEnd() uint64 { return l.Offset + min(l.Count, unlimitedRows-l.Offset) }

const unlimitedRows = ^uint64(0)

// Data is rows that the coordinator has computed and that expressions or joins refer to by name.
type Data struct {
	Kind       DataKind
	Fields     []column.Field
	Block      *column.Block
	Totals     *column.Block    // The row of WITH TOTALS of the right side of a join, or nil. The shards do not get it.
	Dictionary *DictionaryIndex // Set for DictionaryData.
}

// DataKind says what a Data value stands for.
type DataKind uint8

// The data kinds.
const (
	ConstantData   DataKind = iota // A parameter or a scalar subquery: one column with one row.
	SetData                        // The right side of IN.
	JoinData                       // The right side of a join.
	FallbackData                   // The rows of a Fallback. The columns that it lacks have default values.
	DictionaryData                 // See function.DictionaryRow.
)

// Statement is an analyzed SELECT.
type Statement struct {
	Pipeline *Pipeline
	Fields   []column.Field // The names and types that the client sees.
	HasLimit bool           // A step has CountsRows.
}

// ListFields returns the names and types of the columns of the source.
func (s *Source) ListFields() []column.Field {
	fields := make([]column.Field, len(s.Columns))
	for index, source := range s.Columns {
		fields[index] = source.Field
	}
	return fields
}
