package schema

import "strings"

// The engines whose rows with equal sort keys stand for one. Only queries combine them. Each also has a name with ReplicatedPrefix.
const (
	SummingMergeTree     = "SummingMergeTree"
	AggregatingMergeTree = "AggregatingMergeTree"
	ReplacingMergeTree   = "ReplacingMergeTree"
)

// ReplicatedPrefix begins the name of each engine that deduplicates as ReplicatedMergeTree does.
const ReplicatedPrefix = "Replicated"

// GetEngineFamily returns the engine without ReplicatedPrefix and arguments.
func (t *Table) GetEngineFamily() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(t.Engine, ReplicatedPrefix), "(")
	return name
}

// IsCollapsing reports whether a query combines the rows with equal sort keys.
func (t *Table) IsCollapsing() bool {
	family := t.GetEngineFamily()
	return family == SummingMergeTree || family == AggregatingMergeTree || family == ReplacingMergeTree
}

// Replacing names the columns by which a ReplacingMergeTree chooses among the rows of a key.
type Replacing struct {
	VersionID   ColumnID `json:"version_id"`
	IsDeletedID ColumnID `json:"is_deleted_id,omitempty"` // 0 if the engine has no such argument.
}

// FormatType returns the type of c as it was declared.
func (c *Column) FormatType() string {
	if c.SimpleFunction != "" {
		return "SimpleAggregateFunction(" + c.SimpleFunction + ", " + c.Type.String() + ")"
	}
	return c.Type.String()
}
