package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// Services are what the views of an input table need to write their rows.
type Services struct {
	Catalog *catalog.Catalog
	Ingest  *ingest.Service
	Memory  *operator.Memory // The views' share of the memory of the node's queries.
}

// Input is an input table and its views in one state of the catalog.
type Input struct {
	Services
	Table *ddl.Table
	Views []*schema.Table
	state *ddl.State
}

// NewInput returns the input table of state with the given UUID.
func (s Services) NewInput(state *ddl.State, uuid string) *Input {
	return &Input{Services: s, Table: state.FindTableByUUID(uuid), Views: state.ListViewsFrom(uuid), state: state}
}

// IsCurrent reports whether state has the same table and the same views.
func (i *Input) IsCurrent(state *ddl.State) bool {
	definition, table := i.Table.Definition, state.FindTableByUUID(i.Table.Definition.UUID)
	return table != nil && table.Definition.Version == definition.Version &&
		slices.EqualFunc(i.Views, state.ListViewsFrom(definition.UUID), func(a, b *schema.Table) bool { return a.UUID == b.UUID && a.View.Query == b.View.Query })
}

// confirmCurrent returns a confirmed catalog in which the input is current, or a retryable error.
func (i *Input) confirmCurrent(ctx context.Context, cause error) (*ddl.State, error) {
	state, err := i.Catalog.ConfirmAfterError(ctx, cause)
	if err == nil && !i.IsCurrent(state) {
		return nil, errcode.New(errcode.TableIsReadOnly, "table %s or its views have changed; retry the insert", ddl.GetName(i.Table.Definition))
	}
	return state, err
}

// BeginViewInsert starts an insert of the output of transform into the target of view. It sets the columns of options.
func (i *Input) BeginViewInsert(ctx context.Context, view *schema.Table, transform *Transform, options ingest.Options) (*ingest.Insert, error) {
	options.Columns = transform.ListColumnNames()
	options.ResolveAgain = func(ctx context.Context, cause error) (*schema.Table, error) {
		state, err := i.confirmCurrent(ctx, cause)
		if err != nil {
			return nil, err
		}
		return state.FindTableByUUID(view.View.TargetUUID).Definition, nil
	}
	return i.Ingest.Begin(ctx, i.state.FindTableByUUID(view.View.TargetUUID).Definition, options)
}

// BeginInsert starts an insert into a Null table. Each view writes one insert, with the token or the stream of options in the scope of
// that view. Nothing is written before all views have processed all rows.
func (i *Input) BeginInsert(ctx context.Context, options ingest.Options) (*ingest.Insert, error) {
	definition := i.Table.Definition
	if definition.Engine != schema.NullEngine {
		return nil, errcode.New(errcode.NotImplemented, "an INSERT into the Kafka table %s is not supported; send messages to its topic", ddl.GetName(definition))
	}
	if options.Stream != (schema.StreamRange{}) && len(i.Views) != 1 {
		err := errcode.New(errcode.NotImplemented, "insert_stream needs exactly one view of the Null table %s, whose target keeps the offsets, but it has %d",
			ddl.GetName(definition), len(i.Views))
		_, confirmError := i.confirmCurrent(ctx, err)
		return nil, cmp.Or(confirmError, err)
	}
	if !options.Stream.IsZero() {
		if err := i.Catalog.ClaimStream(ctx, i.Views[0].UUID, options.Stream.Name); err != nil {
			return nil, err
		}
	}
	options.Deduplicate = false // Different inserts can have equal results.
	sink := &viewSink{ctx: ctx, input: i, mustBeEmpty: options.MustBeEmpty}
	sourceOptions := options
	sourceOptions.Sink, sourceOptions.ShardID = sink, 0
	sourceOptions.ResolveAgain = func(ctx context.Context, cause error) (*schema.Table, error) {
		_, err := i.confirmCurrent(ctx, cause)
		return definition, err
	}
	var err error
	if sink.source, err = i.Ingest.Begin(ctx, definition, sourceOptions); err != nil {
		return nil, err
	}
	if err := sink.addViews(options); err != nil {
		sink.source.Abort()
		return nil, err
	}
	return sink.source, nil
}

// viewSink implements ingest.Sink.
type viewSink struct {
	ctx         context.Context
	input       *Input
	mustBeEmpty bool
	source      *ingest.Insert
	writers     []viewWriter
	// droppedViews follow the writers among the derived inserts of source.
	droppedViews []droppedView
}

// droppedView is a sibling without rows. It can have saved the token, with rows that a present view of its target takes now.
type droppedView struct {
	scope        schema.ViewScope
	siblingIndex int // Of such a view, in Input.Views.
	insert       *ingest.Insert
}

type viewWriter struct {
	view      *schema.Table
	transform *Transform
	insert    *ingest.Insert
}

func (s *viewSink) addViews(options ingest.Options) (err error) {
	views := s.input.Views
	for index, view := range views {
		hasSameTarget := func(other *schema.Table) bool { return other.View.TargetUUID == view.View.TargetUUID }
		if s.source.GetIdentityKind() == identity.Token && !slices.ContainsFunc(views[:index], hasSameTarget) {
			for _, scope := range s.input.state.ListDroppedScopes(view) {
				s.droppedViews = append(s.droppedViews, droppedView{scope: scope, siblingIndex: index})
			}
		}
	}
	options.Source, options.AllowsMaterialized, options.IsUnordered, options.SourceQuery = s.source, false, true, ""
	for _, view := range views {
		if err := s.addView(view, applyScope(options, s.input.state.GetViewScope(view))); err != nil {
			return fmt.Errorf("view %s: %w", ddl.GetName(view), err)
		}
	}
	for index, dropped := range s.droppedViews {
		sibling := s.writers[dropped.siblingIndex]
		if s.droppedViews[index].insert, err = s.input.BeginViewInsert(s.ctx, sibling.view, sibling.transform, applyScope(options, dropped.scope)); err != nil {
			return sibling.explainError(err)
		}
	}
	return nil
}

func applyScope(options ingest.Options, scope schema.ViewScope) ingest.Options {
	options.Token, options.FallbackToken = scope.MakeToken(options.Token), scope.MakeToken(options.FallbackToken)
	if !options.Stream.IsZero() {
		options.Stream.Name = scope.StreamPrefix + options.Stream.Name
	}
	return options
}

func (s *viewSink) addView(view *schema.Table, options ingest.Options) error {
	transform, err := NewTransform(s.ctx, view, s.input.Table.Definition, s.input.Memory)
	if err != nil {
		return err
	}
	if len(s.input.Views)+len(s.droppedViews) > 1 { // A single view has no sibling.
		inputColumns, err := describeInputColumns(s.input.Table.Definition, transform.InputFields)
		if err != nil {
			transform.Release()
			return err
		}
		options.ViewQuery = view.View.Query + inputColumns
	}
	insert, err := s.input.BeginViewInsert(s.ctx, view, transform, options)
	if err != nil {
		transform.Release()
		return err
	}
	s.writers = append(s.writers, viewWriter{view, transform, insert})
	return nil
}

// describeInputColumns returns the definitions of inputFields in source, and of the columns that their defaults read. A Null table that
// was created again with other definitions can give an unchanged query other rows. A hash of the result is stored, so it must never change.
func describeInputColumns(source *schema.Table, inputFields []column.Field) (string, error) {
	sourceLayout, err := layout.Get(source)
	if err != nil {
		return "", err
	}
	indexes := column.MapSlice(inputFields, func(field column.Field) int {
		return slices.IndexFunc(source.Columns, func(c schema.Column) bool { return c.Name == field.Name })
	})
	var definitions []string
	for position := 0; position < len(indexes); position++ {
		c := &source.Columns[indexes[position]]
		definitions = append(definitions, fmt.Sprintf("%q %s %q", c.Name, c.Type, c.Expression))
		for inputIndex := 0; inputIndex < len(source.Columns) && c.Expression != ""; inputIndex++ {
			if sourceLayout.IsReadByDefault(inputIndex, indexes[position]) && !slices.Contains(indexes, inputIndex) {
				indexes = append(indexes, inputIndex)
			}
		}
	}
	slices.Sort(definitions)
	return fmt.Sprint(definitions), nil
}

func (s *viewSink) Append(block *column.Block) error {
	if s.mustBeEmpty {
		return errcode.New(errcode.BadArguments, "insert_stream_is_empty is 1, but the batch has rows")
	}
	columns := s.input.Table.Definition.Columns
	for _, w := range s.writers {
		input := &column.Block{RowCount: block.RowCount, Vectors: column.MapSlice(w.transform.InputFields, func(field column.Field) column.Vector {
			return block.Vectors[slices.IndexFunc(columns, func(c schema.Column) bool { return c.Name == field.Name })]
		})}
		if err := w.transform.Apply(s.ctx, input, func(output *column.Block) error { return w.insert.AppendCopy(w.transform.OutputFields, output) }); err != nil {
			return w.explainError(err)
		}
	}
	return nil
}

func (w viewWriter) explainError(err error) error {
	return fmt.Errorf("view %s: %w", ddl.GetName(w.view), err)
}

func (s *viewSink) Commit(ctx context.Context) (ingest.Result, error) {
	if s.source.GetIdentityKind() == identity.Stream { // The only writer commits its offsets, also without rows.
		return s.writers[0].insert.Commit(ctx)
	}
	for index, err := range s.source.CheckDerivedTokens(ctx) {
		switch {
		case err == nil:
		case index < len(s.writers):
			return ingest.Result{}, s.writers[index].explainError(err)
		default:
			return ingest.Result{}, fmt.Errorf("dropped view %s: %w", s.droppedViews[index-len(s.writers)].scope.Label, err)
		}
	}
	results := make([]ingest.Result, len(s.writers))
	errs := wait.RunAll(len(s.writers)+1, len(s.writers), func(index int) (err error) {
		results[index], err = s.writers[index].insert.Commit(ctx)
		return err
	})
	savedIndex := slices.IndexFunc(results, func(result ingest.Result) bool { return result.RowCount > 0 && !result.Duplicate })
	failedIndex := slices.IndexFunc(errs, func(err error) bool { return errcode.Is(err, errcode.UnknownStatusOfInsert) })
	if failedIndex < 0 {
		failedIndex = slices.IndexFunc(errs, func(err error) bool { return err != nil })
	}
	switch {
	case failedIndex >= 0 && savedIndex >= 0: // Any other code would say that nothing was stored.
		advice := "a retry with the same token completes the insert"
		if s.source.GetIdentityKind() == identity.Random {
			advice = "without an insert_deduplication_token, a retry stores the former again"
		}
		return ingest.Result{}, errcode.New(errcode.UnknownStatusOfInsert, "the view %s has saved its rows, but %s has failed; %s: %s",
			ddl.GetName(s.writers[savedIndex].view), ddl.GetName(s.writers[failedIndex].view), advice, errs[failedIndex].Error())
	case failedIndex >= 0:
		return ingest.Result{}, s.writers[failedIndex].explainError(errs[failedIndex])
	}
	isQueued := slices.ContainsFunc(results, func(result ingest.Result) bool { return result.IsQueued })
	if savedIndex >= 0 || !s.source.HasRows() {
		return ingest.Result{IsQueued: isQueued}, nil
	}
	// No shard has checked the version of the catalog, which can lack a view that would store the rows.
	_, err := s.input.confirmCurrent(ctx, errors.New("no view stores the rows of the insert"))
	return ingest.Result{Duplicate: slices.ContainsFunc(results, func(result ingest.Result) bool { return result.Duplicate }), IsQueued: isQueued}, err
}

func (s *viewSink) Abort() {
	for _, w := range s.writers {
		w.insert.Abort()
		w.transform.Release()
	}
	for _, dropped := range s.droppedViews {
		if dropped.insert != nil {
			dropped.insert.Abort()
		}
	}
	s.writers, s.droppedViews = nil, nil
}
