package ddl

import (
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// defineStoredSourceView completes a view whose source is a stored table. If the view owns target, p.change has that already.
func (p *planner) defineStoredSourceView(_ *schema.Table, _ *sql.CreateView, source, _ *schema.Table) error {
	return errcode.New(errcode.NotImplemented, "a materialized view that reads a %s table is not supported", GetEngineName(source))
}
