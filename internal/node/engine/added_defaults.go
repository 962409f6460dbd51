package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// checkAddedDefaults computes the columns that statement adds for every visible row. A failure would otherwise block the
// reads and merges of that row. It leaves an invalid statement to the catalog, which names the cause.
func (x *execution) checkAddedDefaults(ctx context.Context, statement *sql.AlterTable) error {
	if !slices.ContainsFunc(statement.Commands, func(command sql.AlterCommand) bool {
		return command.Kind == sql.AddColumn && command.Column.Default != nil && hasIdentifier(command.Column.Default)
	}) {
		return nil
	}
	table, err := x.resolveCurrentTable(ctx, statement.Table)
	if err != nil {
		return err
	}
	var definitions, aggregates []string
	for _, added := range ddl.ListAddedColumns(table, statement.Commands) {
		name, typeName := sql.QuoteName(added.Name), sql.FormatExpression(&sql.Literal{Value: added.Type.String()})
		if added.Expression == "" {
			definitions = append(definitions, fmt.Sprintf("CAST([], concat('Array(', %s, ')'))[1] AS %s", typeName, name)) // The default of the type.
			continue
		}
		definitions = append(definitions, fmt.Sprintf("CAST(%s, %s) AS %s", added.Expression, typeName, name))
		aggregates = append(aggregates, fmt.Sprintf("anyLast(%s)", name))
	}
	if aggregates == nil || table.IsInput() {
		return nil
	}
	parsed, err := sql.Parse(fmt.Sprintf("WITH %s SELECT %s FROM %s", strings.Join(definitions, ", "), strings.Join(aggregates, ", "), ddl.GetName(table)))
	if err == nil {
		request := x.newRequest(parsed.(*sql.Select))
		request.Settings, request.Progress = settings.Default(), &x.progress
		_, err = x.executor.Run(ctx, request, discardingWriter{})
	}
	if err != nil {
		return fmt.Errorf("no column was added, because its default was not computed for every existing row: %w", err)
	}
	return nil
}

func hasIdentifier(expression sql.Expression) (isFound bool) {
	sql.Walk(expression, func(node sql.Expression) bool {
		_, isIdentifier := node.(*sql.Identifier)
		isFound = isFound || isIdentifier
		return !isFound
	})
	return isFound
}
