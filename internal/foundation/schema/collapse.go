package schema

import "strings"

// The engines whose rows with equal sort keys stand for one. Only queries combine them. Each also has a name with ReplicatedPrefix.
const (
	SummingMergeTree     = "SummingMergeTree"
	AggregatingMergeTree = "AggregatingMergeTree"
)

// ReplicatedPrefix begins the name of each engine that deduplicates as ReplicatedMergeTree does.
const ReplicatedPrefix = "Replicated"

// GetEngineFamily returns the engine without ReplicatedPrefix and arguments.
func (t *Table) GetEngineFamily() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(t.Engine, ReplicatedPrefix), "(")
	return name
}

// IsCollapsing reports whether the engine is SummingMergeTree or AggregatingMergeTree.
func (t *Table) IsCollapsing() bool {
	family := t.GetEngineFamily()
	return family == SummingMergeTree || family == AggregatingMergeTree
}

// FormatType returns the type of c as it was declared.
func (c *Column) FormatType() string {
	if c.SimpleFunction != "" {
		return "SimpleAggregateFunction(" + c.SimpleFunction + ", " + c.Type.String() + ")"
	}
	return c.Type.String()
}
