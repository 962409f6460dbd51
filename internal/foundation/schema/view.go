package schema

// MaterializedView is the engine of a Table that has a View.
const MaterializedView = "MaterializedView"

// View is a materialized view: a query from one table into a stored table.
type View struct {
	SourceUUID string `json:"source_uuid"`
	TargetUUID string `json:"target_uuid"`
	// OwnsTarget says that the view declared an engine. Its target is created and dropped with it.
	OwnsTarget bool `json:"owns_target,omitempty"`
	// TargetClause is TO with the name of the target, or the ENGINE clause, for SHOW CREATE.
	TargetClause string `json:"target_clause"`
	// Query is a SELECT that reads only the source, under its qualified name.
	Query           string `json:"query"`
	FunctionVersion int    `json:"function_version"`
}

// The engines of input tables.
const (
	NullEngine  = "Null"
	KafkaEngine = "Kafka"
)

// IsInput reports whether the table stores nothing, and passes its rows to its materialized views.
func (t *Table) IsInput() bool { return t.Engine == NullEngine || t.Engine == KafkaEngine }
