package layout

import (
	"errors"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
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
	inputs          []int // The indexes of the columns that all these read.
	sources         []int // The indexes of the columns that the TTL reads, also through defaults.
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

// hasWrappedDefault reports whether a value of the column at index can be the result of a default that has overflowed. It
// examines single rows, because the default can also fail for a row whose value the insert supplied.
func (l *Layout) hasWrappedDefault(index int, rows *column.Block) bool {
	checked := l.ttl.checkedDefaults[index]
	evaluators := append(column.MapSlice(l.ttl.earlierDefaults[index], (*expr.Program).NewEvaluator), l.defaults[index].NewEvaluator())
	evaluateChecked := func(*column.Block) ([]column.Vector, error) { return nil, expr.ErrOverflow }
	if checked != nil {
		evaluateChecked = checked.NewEvaluator().Evaluate
	}
	if _, err := evaluateChecked(l.expandTTLInputs(rows)); err == nil {
		return false
	}
	for rowIndex := range rows.RowCount {
		row := l.expandTTLInputs(rows.Slice(rowIndex, rowIndex+1))
		if _, err := evaluateChecked(row); !errors.Is(err, expr.ErrOverflow) {
			continue
		}
		for _, declared := range evaluators {
			computed, err := declared.Evaluate(row)
			if err == nil && (!l.defaults[index].IsDeterministic() || sortkey.Compare(l.fields[index].Type, computed[0], 0, row.Vectors[index], 0) == 0) {
				return true
			}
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

// ComputeExpiry returns the Unix time at which the last of rows expires, or math.MaxInt64 if one never does.
// The vectors of rows are parallel to GetTTLColumns.
func (l *Layout) ComputeExpiry(rows *column.Block) (int64, error) {
	if l.ttl.program == nil {
		return math.MaxInt64, nil
	}
	times, err := l.ttl.program.Evaluate(l.expandTTLInputs(rows))
	if errors.Is(err, expr.ErrOverflow) {
		return math.MaxInt64, nil
	}
	if err != nil || slices.Contains(column.GetValues[int64](times), 0) {
		return math.MaxInt64, err
	}
	for index := range l.ttl.checkedDefaults {
		if l.hasWrappedDefault(index, rows) {
			return math.MaxInt64, nil
		}
	}
	return slices.Max(column.GetValues[int64](times)), nil
}

// HasExpiredRow reports whether one of rows, which are parallel to GetTTLColumns, has expired at the Unix time nowSeconds.
func (l *Layout) HasExpiredRow(rows *column.Block, nowSeconds int64) (bool, error) {
	expired, err := l.SelectExpiredRows(rows, nowSeconds)
	return len(expired) > 0, err
}

// SelectExpiredRows returns the indexes of those of rows, which are parallel to GetTTLColumns, that have expired at the Unix time
// nowSeconds. A row for which the TTL fails has not.
func (l *Layout) SelectExpiredRows(rows *column.Block, nowSeconds int64) ([]uint32, error) {
	if l.ttl.program == nil {
		return nil, nil
	}
	times, err := l.ttl.program.Evaluate(l.expandTTLInputs(rows))
	if err != nil {
		return l.appendExpiredRows(nil, rows, column.FillSequence(nil, rows.RowCount), nowSeconds)
	}
	var candidates []uint32
	for row, expiry := range column.GetValues[int64](times) {
		if expiry != 0 && expiry <= nowSeconds {
			candidates = append(candidates, uint32(row))
		}
	}
	if len(l.ttl.checkedDefaults) == 0 {
		return candidates, nil
	}
	return l.appendExpiredRows(nil, rows, candidates, nowSeconds)
}

// appendExpiredRows bisects candidates, because ComputeExpiry judges its rows together.
func (l *Layout) appendExpiredRows(expired []uint32, rows *column.Block, candidates []uint32, nowSeconds int64) ([]uint32, error) {
	if len(candidates) == 0 {
		return expired, nil
	}
	switch expiry, err := l.ComputeExpiry(rows.Gather(candidates)); {
	case err == nil && expiry <= nowSeconds:
		return append(expired, candidates...), nil
	case len(candidates) == 1 && errcode.Is(err, errcode.MemoryLimitExceeded):
		return nil, err
	case len(candidates) == 1:
		return expired, nil
	}
	expired, err := l.appendExpiredRows(expired, rows, candidates[:len(candidates)/2], nowSeconds)
	if err != nil {
		return nil, err
	}
	return l.appendExpiredRows(expired, rows, candidates[len(candidates)/2:], nowSeconds)
}

// CompileExpiryFilter returns a condition on GetTTLColumns that is true for each row which has expired at the Unix time nowSeconds,
// and for some that overflow. It is nil if no row expires.
func (l *Layout) CompileExpiryFilter(nowSeconds int64) (*expr.Program, error) {
	if l.ttl.program == nil {
		return nil, nil
	}
	condition := sql.And(sql.NewCall("lessOrEquals", l.ttl.expression, &sql.Literal{Value: nowSeconds}),
		sql.NewCall("notEquals", l.ttl.expression, &sql.Literal{Value: uint64(0)}))
	fields := column.MapSlice(l.ttl.inputs, func(input int) column.Field { return l.fields[input] })
	return expr.CompileFilter(condition, fields, expr.Options{FunctionVersion: l.table.GetTTLFunctionVersion()})
}

// AnalyzeExpiry reports whether some rows can have expired at the Unix time nowSeconds, and whether all must have. minimums and
// maximums are parallel to GetTTLColumns. Each has one row that bounds values without NULL, or is nil for an unknown range.
func (l *Layout) AnalyzeExpiry(minimums, maximums []column.Vector, nowSeconds int64) (mayBeExpired, isExpired bool) {
	program, err := l.CompileExpiryFilter(nowSeconds)
	if program == nil || err != nil {
		return err != nil, false
	}
	ranges := make([]expr.Range, len(minimums))
	for position, minimum := range minimums {
		if minimum != nil {
			ranges[position] = expr.Range{Minimums: minimum, Maximums: maximums[position], HasNulls: []uint8{0}}
		}
	}
	verdict := program.NewRangeAnalyzer().Analyze(ranges, 1)[0]
	// If monotonic steps overflow for neither bound, they overflow for no value between them.
	hasExpired := func(bounds []column.Vector) bool {
		expiry, _ := l.ComputeExpiry(&column.Block{RowCount: 1, Vectors: bounds}) // The evaluation of the rows reports an error.
		return expiry <= nowSeconds
	}
	isDecided := verdict == expr.Always && l.ttl.program.IsMonotonic() && len(l.ttl.checkedDefaults) == 0 && !slices.Contains(minimums, nil)
	return verdict != expr.Never, isDecided && hasExpired(minimums) && hasExpired(maximums)
}
