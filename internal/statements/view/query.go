// Package view plans the query of a materialized view, and runs the views of input tables.
//
// A view of a Null or Kafka table is row-wise: it maps each row by itself. Its result is therefore the same for any division of
// the rows into batches, and the insert that it writes can take the identity of its input.
package view

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// planningLimitBytes bounds the memory for the constants of one query.
const planningLimitBytes = 256 << 20

var errSecondTable = errcode.New(errcode.NotImplemented, "a materialized view can read only its source, once: "+
	"the result of a join, a UNION or a subquery over a table would depend on when a row is processed")

// host implements plan.Host for a query that reads one table.
type host struct {
	*operator.Environment
	source     *schema.Table
	isResolved bool
}

func (h *host) FindVirtualFields(sql.TableName) []column.Field { return nil }

func (h *host) ResolveTable(context.Context, sql.TableName) (*schema.Table, error) {
	if h.isResolved {
		return nil, errSecondTable
	}
	h.isResolved = true
	return h.source, nil
}

func (h *host) Collect(context.Context, *plan.Pipeline) (*column.Block, error) {
	return nil, errSecondTable
}

func (h *host) GetExpressionOptions() expr.Options { return h.Options }

// Analyze plans the query of view over source. The environment has the constants of the plan, and counts against memory.
func Analyze(ctx context.Context, view, source *schema.Table, memory *operator.Memory) (*plan.Statement, *operator.Environment, error) {
	parsed, err := sql.Parse(view.View.Query)
	if err != nil {
		return nil, nil, err
	}
	query, options := parsed.(*sql.Select), plan.Options{Settings: settings.Default(), ReadsInsertedRows: true}
	for _, setting := range query.Settings {
		if err := options.Settings.Set(setting.Name, setting.Value); err != nil {
			return nil, nil, err
		}
	}
	expressionOptions := expr.Options{Database: view.Database, FunctionVersion: view.View.FunctionVersion, IsQueryExpression: !source.IsInput()}
	h := &host{Environment: operator.NewEnvironment(ctx, 1, memory, expressionOptions), source: ddl.AddVirtualColumns(source)}
	var statement *plan.Statement
	err = operator.CatchPanic(func() (err error) {
		statement, err = plan.Analyze(ctx, query, h, options)
		return err
	})
	return statement, h.Environment, err
}

// Describe implements ddl.QueryDescriber.
func Describe(view, source *schema.Table) ([]column.Field, error) {
	statement, environment, err := Analyze(context.Background(), view, source, operator.NewMemory(nil, "the query of the view", planningLimitBytes))
	if err == nil && source.IsInput() {
		err = checkRowWise(statement.Pipeline, environment, source)
	}
	if err != nil {
		return nil, err
	}
	return statement.Fields, nil
}
