package layout

import (
	"context"
	"errors"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// compiledTTL is the TTL of a table as a Unix time in seconds. A row never expires if that is 0, as in ClickHouse, or if any
// step of its computation overflows.
type compiledTTL struct {
	expression sql.Expression // Of type Int64.
	program    *expr.Program  // Nil if no row expires, as when it overflows for every row.
	// checkedDefaults holds, by column index, the defaults that the TTL depends on and that can overflow. A nil one always does.
	checkedDefaults map[int]*expr.Program
	// earlierDefaults has the same keys, and those defaults with the functions of formats 1 and 2, which wrapped to other values.
	earlierDefaults map[int][]*expr.Program
	// failingDefaults has the indexes of the added columns that the TTL depends on, and whose default can fail for an older row.
	failingDefaults []int
	inputs          []int // The indexes of the columns that all these read.
	sources         []int // The indexes of the columns that the TTL reads, also through defaults.
	canFail         bool  // See Layout.CanTTLFail.
	isSuspended     bool  // See Layout.IsTTLSuspended.
}

func (l *Layout) compileTTL() error {
	if l.table.TTL == "" {
		return nil
	}
	declared, err := sql.ParseFormattedExpression(l.table.TTL)
	if err != nil {
		return err
	}
	program, err := expr.Compile(declared, l.fields, expr.Options{FunctionVersion: max(l.table.TTLFunctionVersion, schema.FunctionVersion3)})
	switch {
	case err != nil:
		return err
	case !program.Type().Kind.IsTemporal() || program.Type().Nullable:
		return errcode.New(errcode.BadArguments, "the expression has the type %s, expected a date or a time", program.Type())
	case !program.IsDeterministic() || len(program.UsedInputs()) == 0:
		return errcode.New(errcode.BadArguments, "the expression must be a deterministic function of columns")
	}
	seconds := sql.NewCall("toInt64", sql.NewCall("toDateTime64", declared, &sql.Literal{Value: uint64(0)}))
	l.ttl = &compiledTTL{expression: seconds, checkedDefaults: map[int]*expr.Program{}, earlierDefaults: map[int][]*expr.Program{}}
	l.ttl.canFail = program.CanFailOrExceedLimits()
	if l.ttl.isSuspended = l.mustSuspendTTL(program.UsedInputs()); l.ttl.isSuspended {
		return nil
	}
	if l.ttl.program = l.compileChecked(seconds, column.Int64, expr.Options{FunctionVersion: l.table.GetTTLFunctionVersion()}); l.ttl.program != nil {
		l.ttl.inputs = slices.Clone(l.ttl.program.UsedInputs())
		l.compileCheckedDefaults()
	}
	return nil
}

// compileChecked returns a program that fails with expr.ErrOverflow, or nil if a constant of expression overflows. Nothing
// else can fail, because expression compiles without the checks.
func (l *Layout) compileChecked(expression sql.Expression, t *column.Type, options expr.Options) *expr.Program {
	options.Database, options.ChecksOverflow = l.table.Database, true
	program, _ := expr.CompileAs(expression, t, l.fields, options)
	return program
}

func (l *Layout) compileCheckedDefault(index int, options expr.Options) *expr.Program {
	expression, _ := sql.ParseFormattedExpression(l.table.Columns[index].Expression) // Compile has parsed it.
	options.FunctionVersion = l.table.Columns[index].GetInsertFunctionVersion()
	return l.compileChecked(expression, l.fields[index].Type, options)
}

// compileCheckedDefaults covers a TTL on a column such as `expiry DateTime DEFAULT time + INTERVAL 100 YEAR`, which stores a wrapped value.
func (l *Layout) compileCheckedDefaults() {
	sources := slices.Clone(l.ttl.inputs)
	l.findFailingDefaults()
	for _, index := range slices.Backward(l.defaultOrder) {
		if l.defaults[index] == nil || !slices.Contains(sources, index) {
			continue
		}
		sources = append(sources, l.listInputs(index)...)
		program := l.compileCheckedDefault(index, expr.Options{})
		if program != nil && !program.CanFail() {
			continue
		}
		l.ttl.checkedDefaults[index], l.ttl.inputs = program, slices.Concat(l.ttl.inputs, l.listInputs(index), []int{index})
		if program != nil {
			l.ttl.inputs = append(l.ttl.inputs, program.UsedInputs()...)
		}
		l.ttl.earlierDefaults[index] = l.compileEarlierDefaults(index)
		for _, earlier := range l.ttl.earlierDefaults[index] {
			l.ttl.inputs = append(l.ttl.inputs, earlier.UsedInputs()...)
		}
	}
	slices.Sort(l.ttl.inputs)
	l.ttl.inputs, l.ttl.sources = slices.Compact(l.ttl.inputs), sources
}

// findFailingDefaults follows the defaults of older rows, which a MODIFY COLUMN does not change.
func (l *Layout) findFailingDefaults() {
	sources := slices.Clone(l.ttl.inputs)
	for position := 0; position < len(sources); position++ {
		index := sources[position]
		id, program := l.table.Columns[index].ID, l.partDefaults[index]
		if recorded := l.recordedDefaults[index]; recorded != nil {
			program = recorded.partDefaults[len(recorded.fields)-1]
		}
		if program == nil || !l.CanPartLackColumn(id) || slices.Contains(sources[:position], index) {
			continue
		}
		inputs := column.MapSlice(l.GetDependencies(id), l.findColumn)
		if sources = append(sources, inputs...); program.CanFailOrExceedLimits() {
			l.ttl.failingDefaults, l.ttl.inputs = append(l.ttl.failingDefaults, index), slices.Concat(l.ttl.inputs, inputs, []int{index})
		}
	}
}

// hasFailedDefault reports whether a value of the column at index can stand for a default that has failed. It is then the default value
// of the column's type, or of the type that the column had when a merge stored it.
func (l *Layout) hasFailedDefault(index int, rows *column.Block, resources *expr.Resources) bool {
	t, values := l.fields[index].Type, l.expandTTLInputs(rows).Vectors[index]
	substitutes := []column.Vector{graph.NewDefaults(t, 1)}
	if recorded := l.table.Columns[index].PartDefault; recorded != nil {
		widened, _ := column.Widen(graph.NewDefaults(recorded.Type, 1), recorded.Type, t)
		substitutes = append(substitutes, widened)
	}
	for row := range rows.RowCount {
		if !slices.ContainsFunc(substitutes, func(substitute column.Vector) bool { return sortkey.Compare(t, substitute, 0, values, row) == 0 }) {
			continue
		}
		if _, err := l.ComputePartDefault(index, l.expandTTLInputs(rows.Slice(row, row+1)), resources); err != nil {
			return true
		}
	}
	return false
}

// checksDefaults reports whether a row can stay although the expression says that it has expired.
func (c *compiledTTL) checksDefaults() bool { return len(c.checkedDefaults)+len(c.failingDefaults) > 0 }

// hasOverflowedDefault reports whether a value of the column at index can be the result of a default that has overflowed.
// It examines single rows, because the default can also fail for a row whose value the insert supplied.
func (l *Layout) hasOverflowedDefault(index int, rows *column.Block, resources *expr.Resources) bool {
	checked := l.ttl.checkedDefaults[index]
	evaluateChecked := func(*column.Block) (column.Vector, error) { return nil, expr.ErrOverflow }
	if checked != nil {
		evaluateChecked = checked.WithResources(resources).Evaluate
	}
	if _, err := evaluateChecked(l.expandTTLInputs(rows)); err == nil {
		return false
	}
	t, programs := l.fields[index].Type, append(slices.Clone(l.ttl.earlierDefaults[index]), l.defaults[index])
	for rowIndex := 0; rowIndex < rows.RowCount && resources.Context.Err() == nil; rowIndex++ {
		row := l.expandTTLInputs(rows.Slice(rowIndex, rowIndex+1))
		isStored := func(value column.Vector) bool { return sortkey.Compare(t, value, 0, row.Vectors[index], 0) == 0 }
		if _, err := evaluateChecked(row); errors.Is(err, expr.ErrOverflow) && slices.ContainsFunc(programs, func(declared *expr.Program) bool {
			computed, err := declared.WithResources(resources).Evaluate(row)
			return err == nil && (!l.defaults[index].IsDeterministic() || isStored(computed))
		}) {
			return true
		}
	}
	return false
}

// expandTTLInputs returns the vectors of rows, which are parallel to GetTTLColumns, at their indexes in the table.
func (l *Layout) expandTTLInputs(rows *column.Block) *column.Block {
	block := &column.Block{RowCount: rows.RowCount, Vectors: make([]column.Vector, len(l.fields))}
	for position, input := range l.ttl.inputs {
		block.Vectors[input] = rows.Vectors[position]
	}
	return block
}

// HasTTL reports whether parts of the table expire. The methods below require it.
func (l *Layout) HasTTL() bool { return l.ttl != nil }

// GetTTLColumns returns the columns that the TTL reads.
func (l *Layout) GetTTLColumns() []schema.ColumnID { return l.listIDs(l.ttl.inputs) }

// GetTTLTypes returns the types of GetTTLColumns.
func (l *Layout) GetTTLTypes() []*column.Type {
	return column.MapSlice(l.ttl.inputs, func(input int) *column.Type { return l.fields[input].Type })
}

// CanTTLFail reports whether ComputeExpiry can fail for the values of a row. An overflow is no failure.
func (l *Layout) CanTTLFail() bool { return l.ttl.canFail && l.ttl.program != nil }

// ListRequiredTTLColumns returns GetTTLColumns, and the columns that the TTL names and never reads. It needs those too to compile.
func (l *Layout) ListRequiredTTLColumns() []schema.ColumnID {
	ids := l.GetTTLColumns()
	sql.RenameColumns(l.table.TTL, func(name string) (string, bool) {
		c := l.table.FindColumn(name)
		if c != nil && !slices.Contains(ids, c.ID) {
			ids = append(ids, c.ID)
		}
		return name, c != nil
	})
	return ids
}

// ComputeExpiry returns the Unix time at which the last of rows expires, or math.MaxInt64 if one never does.
// The vectors of rows are parallel to GetTTLColumns.
func (l *Layout) ComputeExpiry(ctx context.Context, rows *column.Block) (int64, error) {
	if l.ttl.program == nil {
		return math.MaxInt64, nil
	}
	resources := expr.NewStoredRowResources(ctx)
	times, err := l.ttl.program.WithResources(resources).Evaluate(l.expandTTLInputs(rows))
	if errors.Is(err, expr.ErrOverflow) {
		return math.MaxInt64, nil
	}
	if err != nil || slices.Contains(column.GetValues[int64](times), 0) {
		return math.MaxInt64, err
	}
	for index := range l.ttl.checkedDefaults {
		if l.hasOverflowedDefault(index, rows, resources) || ctx.Err() != nil {
			return math.MaxInt64, ctx.Err()
		}
	}
	if slices.ContainsFunc(l.ttl.failingDefaults, func(index int) bool { return l.hasFailedDefault(index, rows, resources) }) {
		return math.MaxInt64, ctx.Err()
	}
	return slices.Max(column.GetValues[int64](times)), nil
}

// SelectExpiredRows returns the indexes of those of rows, which are parallel to GetTTLColumns, that have expired at the Unix time
// nowSeconds. It fails if the TTL does for one of them.
func (l *Layout) SelectExpiredRows(ctx context.Context, rows *column.Block, nowSeconds int64) ([]uint32, error) {
	if l.ttl.program == nil {
		return nil, nil
	}
	times, err := l.ttl.program.WithResources(expr.NewStoredRowResources(ctx)).Evaluate(l.expandTTLInputs(rows))
	if errors.Is(err, expr.ErrOverflow) {
		return l.appendExpiredRows(ctx, nil, rows, column.FillSequence(nil, rows.RowCount), nowSeconds)
	} else if err != nil {
		return nil, err
	}
	var candidates []uint32
	for row, expiry := range column.GetValues[int64](times) {
		if expiry != 0 && expiry <= nowSeconds {
			candidates = append(candidates, uint32(row))
		}
	}
	if !l.ttl.checksDefaults() {
		return candidates, nil
	}
	return l.appendExpiredRows(ctx, nil, rows, candidates, nowSeconds)
}

// appendExpiredRows bisects candidates, because ComputeExpiry judges its rows together.
func (l *Layout) appendExpiredRows(ctx context.Context, expired []uint32, rows *column.Block, candidates []uint32, nowSeconds int64) ([]uint32, error) {
	if len(candidates) == 0 {
		return expired, nil
	}
	switch expiry, err := l.ComputeExpiry(ctx, rows.Gather(candidates)); {
	case err != nil:
		return nil, err
	case expiry <= nowSeconds:
		return append(expired, candidates...), nil
	case len(candidates) == 1:
		return expired, nil
	}
	expired, err := l.appendExpiredRows(ctx, expired, rows, candidates[:len(candidates)/2], nowSeconds)
	if err != nil {
		return nil, err
	}
	return l.appendExpiredRows(ctx, expired, rows, candidates[len(candidates)/2:], nowSeconds)
}

// CompileExpiryAnalysis returns a function that decides, for count cases of ranges that are parallel to GetTTLColumns, whether their rows
// have expired at the Unix time nowSeconds. It can take a row that overflows for an expired one. It is safe for concurrent use.
func (l *Layout) CompileExpiryAnalysis(nowSeconds int64) func(ranges []expr.Range, count int) []expr.Verdict {
	repeatVerdict := func(verdict expr.Verdict) func([]expr.Range, int) []expr.Verdict {
		return func(_ []expr.Range, count int) []expr.Verdict { return slices.Repeat([]expr.Verdict{verdict}, count) }
	}
	if l.ttl.program == nil {
		return repeatVerdict(expr.Never)
	}
	condition := sql.And(sql.NewCall("lessOrEquals", l.ttl.expression, &sql.Literal{Value: nowSeconds}),
		sql.NewCall("notEquals", l.ttl.expression, &sql.Literal{Value: uint64(0)}))
	// The TTL can name columns that it never reads, as coalesce does after an argument that is not nullable.
	filter, err := expr.CompileFilter(condition, l.fields, expr.Options{FunctionVersion: l.table.GetTTLFunctionVersion()})
	if err != nil { // The analysis only saves reads.
		return repeatVerdict(expr.Sometimes)
	}
	return func(ranges []expr.Range, count int) []expr.Verdict {
		allRanges := make([]expr.Range, len(l.fields))
		for position, input := range l.ttl.inputs {
			allRanges[input] = ranges[position]
		}
		return filter.NewRangeAnalyzer().Analyze(allRanges, count)
	}
}

// AnalyzeExpiry reports whether some rows can have expired at the Unix time nowSeconds, and whether all must have. minimums and
// maximums are parallel to GetTTLColumns. Each has one row that bounds values without NULL, or is nil for an unknown range.
func (l *Layout) AnalyzeExpiry(ctx context.Context, minimums, maximums []column.Vector, nowSeconds int64) (mayBeExpired, isExpired bool) {
	ranges := make([]expr.Range, len(minimums))
	for position, minimum := range minimums {
		if minimum != nil {
			ranges[position] = expr.Range{Minimums: minimum, Maximums: maximums[position], HasNulls: []uint8{0}}
		}
	}
	verdict := l.CompileExpiryAnalysis(nowSeconds)(ranges, 1)[0]
	// If monotonic steps overflow for neither bound, they overflow for no value between them.
	hasExpired := func(bounds []column.Vector) bool {
		expiry, _ := l.ComputeExpiry(ctx, &column.Block{RowCount: 1, Vectors: bounds}) // The evaluation of the rows reports an error.
		return expiry <= nowSeconds
	}
	isDecided := verdict == expr.Always && l.ttl.program.IsMonotonic() && !l.ttl.checksDefaults() && !slices.Contains(minimums, nil)
	return verdict != expr.Never, isDecided && hasExpired(minimums) && hasExpired(maximums)
}
