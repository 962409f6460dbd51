package aggregate

import (
	"cmp"
	"context"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// memberLists holds, for each group, a linked list of entries. Entries are numbered from 0 as they are added.
type memberLists struct {
	groups   []memberList
	previous []uint32 // For each entry, the entry before it in its group.
}

type memberList struct {
	last, count uint32
}

func (m *memberLists) addEntry(id uint32) {
	group := &m.groups[id]
	m.previous = append(m.previous, group.last)
	group.last, group.count = column.ToOffset(len(m.previous))-1, group.count+1
}

// list returns the entries of the given groups in the order of their addition, and the offsets at which
// each group starts. If limit is not 0, it returns only that many entries of each group.
func (m *memberLists) list(ids []uint32, limit int) (entries, offsets []uint32) {
	offsets = make([]uint32, 1, len(ids)+1)
	for _, id := range ids {
		start, entry := len(entries), m.groups[id].last
		entries = hashtable.Grow(entries, start+int(m.groups[id].count))
		for index := len(entries) - 1; index >= start; index-- {
			entries[index], entry = entry, m.previous[entry]
		}
		if limit > 0 {
			entries = entries[:min(len(entries), start+limit)]
		}
		offsets = append(offsets, column.ToOffset(len(entries)))
	}
	return entries, offsets
}

func (m *memberLists) getSizeBytes() int { return 8*cap(m.groups) + 4*cap(m.previous) }

// parseLimit returns the first parameter of c as a positive count, or defaultLimit if there is none.
func (c call) parseLimit(defaultLimit int) (int, error) {
	if len(c.parameters) == 0 {
		return defaultLimit, nil
	}
	limit := c.parameters[0]
	if limit < 1 || limit != math.Trunc(limit) {
		return 0, errcode.New(errcode.BadArguments, "the parameter of aggregate function %s is %v, expected a positive integer", c.name, limit)
	}
	return int(min(limit, math.MaxInt32)), nil
}

func resolveGroupArray(c call) (*Function, error) {
	limit, err := c.parseLimit(math.MaxInt32)
	arrayType := column.ArrayOf(c.types[0])
	return &Function{ResultType: arrayType, StateType: arrayType, NewAccumulator: func() Accumulator {
		return &arrayCollector{values: column.NewVector(c.types[0]), limit: uint32(limit)}
	}}, err
}

type arrayCollector struct {
	members memberLists
	values  column.Vector // One row for each entry.
	limit   uint32
	rows    []uint32
}

func (a *arrayCollector) Grow(groupCount int) {
	a.members.groups = hashtable.Grow(a.members.groups, groupCount)
}

func (a *arrayCollector) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	a.rows = a.rows[:0]
	for row, id := range groups.GetRowIDs() {
		if a.members.groups[id].count < a.limit {
			a.members.addEntry(id)
			a.rows = append(a.rows, uint32(row))
		}
	}
	values := arguments[0]
	if len(a.rows) < groups.RowCount {
		values = values.Gather(a.rows)
	}
	a.values.AppendRange(values, 0, len(a.rows))
}

func (a *arrayCollector) GatherStates(ids []uint32) column.Vector {
	entries, offsets := a.members.list(ids, 0)
	return &column.Array{Offsets: offsets, Elements: a.values.Gather(entries)}
}

func (a *arrayCollector) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	a.Add(assignElements(ids, array), []column.Vector{array.UsedElements()})
	return nil
}

func (a *arrayCollector) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	return a.GatherStates(ids)
}

func (a *arrayCollector) SizeBytes() int {
	return a.members.getSizeBytes() + column.MeasureCapacity(a.values) + getCapacityBytes(a.rows)
}

// distinctValues counts the occurrences of each distinct tuple of arguments in each group. Its state is
// Array(Tuple(arguments..., count)).
type distinctValues struct {
	table   *hashtable.Table // Maps (group, arguments...) to an entry.
	members memberLists
	counts  []uint64 // For each entry.
	finish  func(ctx context.Context, d *distinctValues, ids []uint32, threadCount int) column.Vector
}

func newDistinctFunction(resultType *column.Type, types []*column.Type, finish func(context.Context, *distinctValues, []uint32, int) column.Vector) *Function {
	for index, t := range types {
		types[index] = RemoveLowCardinality(t)
	}
	stateType := column.ArrayOf(column.TupleOf(append(slices.Clone(types), column.UInt64)...))
	return &Function{ResultType: resultType, StateType: stateType, sortStates: sortArrays, NewAccumulator: func() Accumulator {
		return &distinctValues{table: hashtable.New(append([]*column.Type{column.UInt32}, types...)), finish: finish}
	}}
}

func (d *distinctValues) Grow(groupCount int) {
	d.members.groups = hashtable.Grow(d.members.groups, groupCount)
}

// insert returns the entry of each row.
func (d *distinctValues) insert(groups *hashtable.Assignment, values []column.Vector) []uint32 {
	ids := groups.GetRowIDs()
	entries := d.table.Insert(append([]column.Vector{column.NewFixed(ids...)}, values...), len(ids)).GetRowIDs()
	for row, entry := range entries {
		if int(entry) == len(d.members.previous) {
			d.members.addEntry(ids[row])
		}
	}
	d.counts = hashtable.Grow(d.counts, d.table.Len())
	return entries
}

func (d *distinctValues) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	for _, entry := range d.insert(groups, arguments) {
		d.counts[entry]++
	}
}

func (d *distinctValues) gatherValues(entries []uint32) []column.Vector {
	return d.table.GatherKeys(entries)[1:]
}

func (d *distinctValues) GatherStates(ids []uint32) column.Vector {
	entries, offsets := d.members.list(ids, 0)
	fields := append(d.gatherValues(entries), gatherFixed(d.counts, entries))
	return &column.Array{Offsets: offsets, Elements: &column.Tuple{Fields: fields}}
}

func (d *distinctValues) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	fields := array.UsedElements().(*column.Tuple).Fields
	entries := d.insert(assignElements(ids, array), fields[:len(fields)-1])
	addRows(d.counts, entries, column.GetValues[uint64](fields[len(fields)-1]))
	return nil
}

func (d *distinctValues) GatherResults(ctx context.Context, ids []uint32, threadCount int) column.Vector {
	return d.finish(ctx, d, ids, threadCount)
}

func (d *distinctValues) SizeBytes() int {
	return d.table.SizeBytes() + d.members.getSizeBytes() + 8*cap(d.counts)
}

func resolveGroupUniqArray(c call) (*Function, error) {
	limit, err := c.parseLimit(0)
	return newDistinctFunction(column.ArrayOf(c.types[0]), c.types, func(_ context.Context, d *distinctValues, ids []uint32, _ int) column.Vector {
		entries, offsets := d.members.list(ids, limit)
		return &column.Array{Offsets: offsets, Elements: d.gatherValues(entries)[0]}
	}), err
}

// resolveTopK returns an exact topK. It ignores the second parameter, which tunes an approximation.
func resolveTopK(c call) (*Function, error) {
	limit, err := c.parseLimit(10)
	return newDistinctFunction(column.ArrayOf(c.types[0]), c.types, func(ctx context.Context, d *distinctValues, ids []uint32, _ int) column.Vector {
		offsets := make([]uint32, 1, len(ids)+1)
		var kept []uint32
		compareCounts := d.newCountComparison(ctx)
		for index := range ids {
			entries, _ := d.members.list(ids[index:index+1], 0)
			slices.SortStableFunc(entries, compareCounts)
			kept = append(kept, entries[:min(limit, len(entries))]...)
			offsets = append(offsets, column.ToOffset(len(kept)))
		}
		return &column.Array{Offsets: offsets, Elements: d.gatherValues(kept)[0]}
	}), err
}

// newCountComparison orders entries by descending count. After ctx has ended all are equal, so a stable sort moves no more of them.
func (d *distinctValues) newCountComparison(ctx context.Context) func(a, b uint32) int {
	const checkInterval = 1 << 16
	callCount, isCancelled := 0, false
	return func(a, b uint32) int {
		if callCount%checkInterval == 0 {
			isCancelled = ctx.Err() != nil
		}
		if callCount++; isCancelled {
			return 0
		}
		return cmp.Compare(d.counts[b], d.counts[a])
	}
}
