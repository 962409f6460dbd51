// Package layout compiles the expressions of a table: defaults, the partition key and the TTL. It turns the
// columns that a client supplied into complete rows, and assigns those to partitions.
package layout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Layout holds the compiled expressions of one version of a table. It is safe for concurrent use.
type Layout struct {
	table  *schema.Table
	fields []column.Field // The inputs of every program: one for each of table.Columns.
	// defaults is parallel to table.Columns, and nil for a column without an expression.
	defaults []*expr.Program
	// partDefaults is like defaults, for the parts that lack a column. Its functions are those of the release that added it.
	partDefaults []*expr.Program
	// recordedDefaults holds, by column index, the layout of the inputs and the result of each schema.PartDefault.
	recordedDefaults map[int]*Layout
	// defaultOrder lists every column after those that its default reads.
	defaultOrder []int
	// zeroBytes is parallel to table.Columns, and has the size of the default value of each type.
	zeroBytes       []int
	minimumRowBytes int
	volatileColumns []int
	nestedSiblings  [][]int       // See listNestedSiblings.
	partitionKey    *expr.Program // Nil without PARTITION BY.
	evaluators      *sync.Pool    // Of partitionKey.
	calendarKey     calendarKey
	canKeyFail      bool
	ttl             *compiledTTL // Nil without a TTL.
	// earlierKeyDefaults holds, by column index, the compileEarlierDefaults of the deterministic defaults that partitionKey depends on.
	earlierKeyDefaults map[int][]*expr.Program
	// withoutSession is the layout from which GetForSession has derived this one, or nil.
	withoutSession *Layout
	// checkedSessionDefaults is like compiledTTL.checkedDefaults, for the defaults that GetForSession has compiled.
	checkedSessionDefaults map[int]*expr.Program
}

var _ schema.Defaults = (*Layout)(nil)

// cache maps the UUID of a table to the layout of the version that was requested last.
var cache = struct {
	sync.Mutex
	layouts map[string]*Layout
}{layouts: map[string]*Layout{}}

// maximumCachedLayouts bounds the memory that dropped tables retain.
const maximumCachedLayouts = 4096

// Get is Compile with a cache.
func Get(table *schema.Table) (*Layout, error) {
	cache.Lock()
	defer cache.Unlock()
	// A restore can give a version number to another definition, so the cache compares definitions.
	if cached := cache.layouts[table.UUID]; cached != nil && haveEqualExpressions(cached.table, table) {
		return cached, nil
	}
	compiled, err := Compile(table)
	if err != nil {
		return nil, err
	}
	if len(cache.layouts) >= maximumCachedLayouts {
		clear(cache.layouts)
	}
	cache.layouts[table.UUID] = compiled
	return compiled, nil
}

func haveEqualExpressions(a, b *schema.Table) bool {
	return a == b || a.TTL == b.TTL && slices.Equal(a.PartitionBy, b.PartitionBy) &&
		a.TTLFunctionVersion == b.TTLFunctionVersion && a.PartitionFunctionVersion == b.PartitionFunctionVersion &&
		slices.EqualFunc(a.Columns, b.Columns, func(a, b schema.Column) bool {
			return a.ID == b.ID && a.Name == b.Name && a.Expression == b.Expression && a.FunctionVersion == b.FunctionVersion && a.Type.Equal(b.Type) &&
				(a.PartDefault == nil) == (b.PartDefault == nil) && a.IsNested == b.IsNested
		})
}

// Compile validates and compiles the expressions of table.
func Compile(table *schema.Table) (*Layout, error) {
	l := &Layout{table: table, fields: listFields(table), defaults: make([]*expr.Program, len(table.Columns)), nestedSiblings: listNestedSiblings(table)}
	if err := CheckTimeZones(table); err != nil {
		return nil, err
	}
	for index, definition := range table.Columns {
		l.zeroBytes = append(l.zeroBytes, measureZeroValue(definition.Type))
		l.minimumRowBytes += l.zeroBytes[index]
		if definition.Expression == "" {
			continue
		}
		var err error
		if l.defaults[index], err = l.compileDefault(definition, expr.Options{}); err != nil {
			return nil, fmt.Errorf("expression of column %s: %w", definition.Name, err)
		}
		if !l.defaults[index].IsDeterministic() {
			l.volatileColumns = append(l.volatileColumns, index)
		}
	}
	if err := l.orderDefaults(); err != nil {
		return nil, err
	}
	if err := l.compilePartDefaults(); err != nil {
		return nil, err
	}
	if err := l.compileRecordedDefaults(); err != nil {
		return nil, err
	}
	if err := l.compilePartitionKey(); err != nil {
		return nil, fmt.Errorf("PARTITION BY: %w", err)
	}
	l.canKeyFail = l.partitionKey != nil && l.partitionKey.CanFail()
	for index, definition := range table.Columns {
		l.canKeyFail = l.canKeyFail || definition.Hidden && l.defaults[index] != nil && l.defaults[index].CanFail()
	}
	if err := l.compileTTL(); err != nil {
		return nil, fmt.Errorf("TTL: %w", err)
	}
	return l, nil
}

// CheckTimeZones fails for a table that was created with a time zone of some host's files, if this host lacks it.
func CheckTimeZones(table *schema.Table) error {
	for _, definition := range table.Columns {
		if definition.Type == nil { // DDL has not inferred it yet.
			continue
		}
		for _, name := range definition.Type.ListTimeZones() {
			if _, err := textvalue.LoadZone(name); err != nil {
				return fmt.Errorf("column %s of table %s: %w; install its file on this host and restart the node, or drop the column",
					definition.Name, table.GetQualifiedName(), err)
			}
		}
	}
	return nil
}

func listFields(table *schema.Table) []column.Field {
	fields := make([]column.Field, len(table.Columns))
	for index, definition := range table.Columns {
		fields[index] = column.Field{Name: definition.Name, Type: definition.Type}
	}
	return fields
}

// compileDefault compiles the expression of definition for an insert, unless options have a FunctionVersion.
func (l *Layout) compileDefault(definition schema.Column, options expr.Options) (*expr.Program, error) {
	expression, err := sql.ParseFormattedExpression(definition.Expression)
	if err != nil {
		return nil, err
	}
	options.Database, options.FunctionVersion = l.table.Database, cmp.Or(options.FunctionVersion, definition.GetInsertFunctionVersion())
	program, err := l.compileStoredDefault(expression, definition.Type, options)
	if err == nil && definition.Hidden && !program.IsDeterministic() {
		return nil, errcode.New(errcode.BadArguments, "a sort key must be deterministic")
	}
	return program, err
}

func (l *Layout) orderDefaults() error {
	isVisiting := make([]bool, len(l.defaults))
	var visit func(index int) error
	visit = func(index int) error {
		if slices.Contains(l.defaultOrder, index) {
			return nil
		}
		if isVisiting[index] {
			return errcode.New(errcode.CyclicAliases, "the expression of column %s depends on itself", l.fields[index].Name)
		}
		isVisiting[index] = true
		for _, input := range l.listInputs(index) {
			if err := visit(input); err != nil {
				return err
			}
		}
		l.defaultOrder = append(l.defaultOrder, index)
		return nil
	}
	for index := range l.defaults {
		if err := visit(index); err != nil {
			return err
		}
	}
	return nil
}

func (l *Layout) listInputs(index int) []int {
	if l.defaults[index] == nil {
		return nil
	}
	return l.defaults[index].UsedInputs()
}

// IsReadByDefault reports whether the expression of the column at defaultIndex reads the column at inputIndex.
func (l *Layout) IsReadByDefault(inputIndex, defaultIndex int) bool {
	return slices.Contains(l.listInputs(defaultIndex), inputIndex)
}

// ListVolatileColumns returns the indexes of the columns whose expression is not deterministic.
// CanKeyFail reports whether PARTITION BY or an expression of ORDER BY can fail for a row.
func (l *Layout) CanKeyFail() bool { return l.canKeyFail }

func (l *Layout) ListVolatileColumns() []int { return l.volatileColumns }

// Complete returns a block with all columns of the table. supplied has one vector of the column's type for each
// column, or nil where the default applies. missing is nil or parallel to supplied, and 1 for each row of a
// supplied column that takes the default. resources can be nil. Each computed vector stays charged to them.
func (l *Layout) Complete(supplied []column.Vector, missing [][]uint8, rowCount int, resources *expr.Resources) (*column.Block, error) {
	block := &column.Block{RowCount: rowCount, Vectors: slices.Clone(supplied)}
	for _, index := range l.defaultOrder {
		var err error
		if sibling := l.findSuppliedSibling(index, supplied); sibling != nil {
			block.Vectors[index] = newSiblingDefaults(&l.table.Columns[index], sibling)
		} else if supplied[index] == nil {
			block.Vectors[index], err = l.computeAbsentColumn(l.defaults, index, block, resources)
		} else if missing != nil && slices.Contains(missing[index], 1) {
			block.Vectors[index], err = l.fillRows(index, block, missing[index], resources)
		} else {
			continue
		}
		if err == nil && resources != nil && resources.Charge != nil {
			err = resources.Charge(block.Vectors[index].SizeBytes())
		}
		if err != nil {
			return nil, err
		}
	}
	return block, l.checkSameDayColumns(supplied, block, resources)
}

// computeAbsentColumn is computeColumn for a column that no row has.
func (l *Layout) computeAbsentColumn(programs []*expr.Program, index int, block *column.Block, resources *expr.Resources) (column.Vector, error) {
	if programs[index] == nil {
		return NewAbsentValues(&l.table.Columns[index], block.RowCount), nil
	}
	return l.computeColumn(programs, index, block, resources)
}

func (l *Layout) computeColumn(programs []*expr.Program, index int, block *column.Block, resources *expr.Resources) (column.Vector, error) {
	if programs[index] == nil {
		return graph.NewDefaults(l.fields[index].Type, block.RowCount), nil
	}
	values, err := programs[index].WithResources(resources).Evaluate(block)
	if err == nil {
		err = l.checkSessionOverflow(index, block, resources)
	}
	if err != nil {
		return nil, fmt.Errorf("expression of column %s: %w", l.fields[index].Name, err)
	}
	return values, nil
}

// fillRows evaluates the default for the missing rows only, because it can fail on the others.
func (l *Layout) fillRows(index int, block *column.Block, missing []uint8, resources *expr.Resources) (column.Vector, error) {
	rows := graph.SelectRows(nil, missing[:block.RowCount])
	defaults, err := l.computeColumn(l.defaults, index, gatherColumns(block, l.listInputs(index), rows), resources)
	if err != nil {
		return nil, err
	}
	result, start := column.NewVector(l.fields[index].Type), 0
	for position, row := range rows {
		result.AppendRange(block.Vectors[index], start, int(row))
		result.AppendRange(defaults, position, position+1)
		start = int(row) + 1
	}
	result.AppendRange(block.Vectors[index], start, block.RowCount)
	return result, nil
}

// gatherColumns is block.Gather for the vectors with the given indexes. The others are nil.
func gatherColumns(block *column.Block, indexes []int, rows []uint32) *column.Block {
	subset := &column.Block{RowCount: len(rows), Vectors: make([]column.Vector, len(block.Vectors))}
	for _, index := range indexes {
		subset.Vectors[index] = block.Vectors[index].Gather(rows)
	}
	return subset
}

func (l *Layout) findColumn(id schema.ColumnID) int {
	return slices.IndexFunc(l.table.Columns, func(definition schema.Column) bool { return definition.ID == id })
}

func (l *Layout) listIDs(indexes []int) []schema.ColumnID {
	var ids []schema.ColumnID
	for _, index := range indexes {
		ids = append(ids, l.table.Columns[index].ID)
	}
	return ids
}

// GetDependencies implements schema.Defaults.
func (l *Layout) GetDependencies(id schema.ColumnID) []schema.ColumnID {
	if index := l.findColumn(id); l.recordedDefaults[index] != nil {
		return column.MapSlice(l.table.Columns[index].PartDefault.Inputs, func(input schema.Column) schema.ColumnID { return input.ID })
	} else if index >= 0 && l.partDefaults[index] != nil {
		return l.listIDs(l.partDefaults[index].UsedInputs())
	}
	return nil
}

// ComputeDefault implements schema.Defaults.
func (l *Layout) ComputeDefault(ctx context.Context, id schema.ColumnID, inputs []column.Vector, rowCount int) (column.Vector, error) {
	index := l.findColumn(id)
	if index < 0 {
		return nil, errcode.New(errcode.NoSuchColumnInTable, "table %s has no column with ID %d", l.table.Name, id)
	}
	block := &column.Block{RowCount: rowCount, Vectors: make([]column.Vector, len(l.fields))}
	for position, inputID := range l.GetDependencies(id) {
		block.Vectors[l.findColumn(inputID)] = inputs[position]
	}
	return l.ComputePartDefault(index, block, expr.NewStoredRowResources(ctx))
}

// CanDefaultFail reports whether ComputeDefault can fail for some values of a row and not for others.
func (l *Layout) CanDefaultFail(id schema.ColumnID) bool {
	index := l.findColumn(id)
	return len(l.GetDependencies(id)) > 0 && (l.recordedDefaults[index] != nil || l.partDefaults[index].CanFailOrExceedLimits())
}

// IsDefaultSafe reports whether ComputeDefault succeeds for every row none of whose dependencies is larger than inputBytes.
func (l *Layout) IsDefaultSafe(id schema.ColumnID, inputBytes int) bool {
	index := l.findColumn(id)
	_, checksSession := l.checkedSessionDefaults[index]
	return l.recordedDefaults[index] == nil && !checksSession && l.partDefaults[index] != nil && l.partDefaults[index].IsSafeForStoredRows(inputBytes)
}
