package ddl

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// maximumProjectionCount is ClickHouse's default of max_projections.
const maximumProjectionCount = 25

// ProjectionChecker fails unless projection is valid for the columns of table.
type ProjectionChecker func(table *schema.Table, projection schema.Projection) error

// alterProjections applies ADD, DROP or MATERIALIZE PROJECTION to table, which the caller owns. It reports whether anything changed.
func alterProjections(table *schema.Table, command sql.AlterCommand) (bool, error) {
	name := command.Projection.Name
	index := table.FindProjection(name)
	switch {
	case command.Kind == sql.AddProjection && index >= 0:
		return false, ignoreIf(command.Conditional, errcode.New(errcode.IllegalProjection, "the projection %q already exists", name))
	case command.Kind == sql.AddProjection && len(table.Projections) == maximumProjectionCount:
		return false, errcode.New(errcode.BadArguments, "a table can have at most %d projections", maximumProjectionCount)
	case command.Kind == sql.AddProjection:
		table.Projections = append(slices.Clip(table.Projections), schema.Projection{Name: name, Query: sql.FormatSelect(command.Projection.Select)})
		return true, validateName("projection", name)
	case index < 0:
		return false, ignoreIf(command.Conditional, errcode.New(errcode.NoSuchProjectionInTable, "the table has no projection %.255q", name))
	case command.Kind == sql.DropProjection:
		table.Projections = slices.Delete(slices.Clone(table.Projections), index, index+1)
	}
	return command.Kind == sql.DropProjection, nil
}

// checkProjections also refuses an ALTER that removes a column which a projection reads.
func (p *planner) checkProjections(table *schema.Table) error {
	for _, projection := range table.Projections {
		if err := p.FormatVersion.Get().Require(clusterformat.Version4, "a projection"); err != nil {
			return err
		}
		if err := p.CheckProjection(table, projection); err != nil {
			return fmt.Errorf("projection %s: %w", sql.QuoteName(projection.Name), err)
		}
	}
	return nil
}

func formatProjection(projection schema.Projection) string {
	return "PROJECTION " + sql.QuoteName(projection.Name) + " (" + projection.Query + ")"
}
