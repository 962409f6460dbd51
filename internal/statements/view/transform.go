package view

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// Transform applies the query of a view of an input table to blocks of its rows. One goroutine uses it at a time.
type Transform struct {
	// InputFields are the columns of the source that the query reads, and OutputFields those of its result.
	InputFields, OutputFields []column.Field
	// SelectedIndexes, if the query only selects columns, has the index in InputFields of each of OutputFields.
	SelectedIndexes []int

	memory *operator.Memory
	stream operator.Stream
	input  *column.Block // Of the current call of Apply.
}

// NewTransform compiles view, which must be row-wise. Its memory counts against parent until Release. ctx bounds its use.
func NewTransform(ctx context.Context, view, source *schema.Table, parent *operator.Memory) (*Transform, error) {
	t := &Transform{memory: operator.NewMemory(parent, "", 0)}
	if err := t.compile(ctx, view, source); err != nil {
		t.Release()
		return nil, err
	}
	return t, nil
}

func (t *Transform) compile(ctx context.Context, view, source *schema.Table) error {
	statement, environment, err := Analyze(ctx, view, source, t.memory)
	if err != nil {
		return err
	}
	pipeline := statement.Pipeline
	t.OutputFields = statement.Fields
	t.InputFields = column.MapSlice(pipeline.Source.Columns, func(c plan.SourceColumn) column.Field { return column.Field{Name: c.TableName, Type: c.Type} })
	t.stream = operator.Stream{Fields: pipeline.Source.ListFields(), Run: func(ctx context.Context, newConsumer func() operator.Consumer) error {
		return operator.EmitBlock(ctx, t.input, newConsumer())
	}}
	if len(pipeline.Steps) == 0 {
		t.SelectedIndexes = column.MapSlice(pipeline.Output, func(name string) int {
			return slices.IndexFunc(t.stream.Fields, func(field column.Field) bool { return field.Name == name })
		})
	}
	if t.stream, err = environment.Apply(t.stream, pipeline.Steps); err == nil {
		t.stream = t.stream.Select(pipeline.Output)
	}
	return err
}

// Apply passes the result for input, which has InputFields, to emit. emit must not retain a block.
func (t *Transform) Apply(ctx context.Context, input *column.Block, emit func(*column.Block) error) error {
	t.input = input
	defer func() { t.input = nil }()
	return operator.CatchPanic(func() error { return t.stream.RunSerial(ctx, emit) })
}

// ListColumnNames returns the names of OutputFields, which are columns of the target.
func (t *Transform) ListColumnNames() []string {
	return column.MapSlice(t.OutputFields, func(field column.Field) string { return field.Name })
}

// Release ends the use of the transform.
func (t *Transform) Release() { t.memory.Release() }

// checkRowWise refuses a query over an input table whose result depends on how the rows are divided into batches. For a Null table,
// it also refuses one that could give a retry other rows.
func checkRowWise(pipeline *plan.Pipeline, environment *operator.Environment, source *schema.Table) error {
	if pipeline.Source.Table == nil {
		return errSecondTable
	}
	fields := pipeline.Source.ListFields()
	for _, step := range pipeline.Steps {
		expressions := column.MapSlice(step.Compute, func(computed plan.NamedExpression) sql.Expression { return computed.Expression.Expression })
		switch {
		case step.Join != nil:
			return errSecondTable
		case step.Filter != nil:
			expressions = []sql.Expression{step.Filter.Expression}
		case step.Compute == nil && step.ArrayJoin == nil:
			return errcode.New(errcode.NotImplemented, "a view of a %s table can have only expressions, WHERE and ARRAY JOIN, because the result of "+
				"an aggregation, DISTINCT, ORDER BY, LIMIT or a window would depend on the batches; store the rows in a MergeTree table, and aggregate that",
				source.Engine)
		}
		program, err := expr.CompileAll(expressions, fields, environment.Options)
		if err != nil {
			return err
		}
		if source.Engine == schema.NullEngine && !program.IsDeterministic() {
			return errcode.New(errcode.NotImplemented, "a view of a Null table must be deterministic, so that a retry has the same rows; "+
				"give the target a column with a default such as now() instead")
		}
		if fields, err = environment.CheckSteps(context.Background(), fields, []plan.Step{step}); err != nil {
			return err
		}
	}
	return nil
}
