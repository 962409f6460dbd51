package aggregate

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

const (
	funnelName = "windowFunnel"
	// maximumFunnelSteps is ClickHouse's limit.
	maximumFunnelSteps = 32
)

// funnelModes lists the modes of windowFunnel. As a parameter, a mode is its index.
var funnelModes = []string{"strict_deduplication", "strict_order", "strict_increase"}

// IsModeParameter reports whether parameter index of the function name is a string, which ParseMode converts.
func IsModeParameter(name string, index int) bool {
	return index > 0 && strings.HasPrefix(name, funnelName)
}

// ParseMode returns the parameter that stands for a mode of the function name.
func ParseMode(name, mode string) (float64, error) {
	index := slices.Index(funnelModes, mode)
	switch {
	case index < 0:
		return 0, errcode.New(errcode.NotImplemented, "the mode %.100q of %s is not supported; use %s", mode, name, strings.Join(funnelModes, ", "))
	case strings.Contains(name, "State"):
		return 0, errcode.New(errcode.NotImplemented, "%s with a mode is not supported", name)
	}
	return float64(index), nil
}

// funnelRules holds the parameters of windowFunnel.
type funnelRules struct {
	window                                             uint64
	stepCount                                          int
	stopsAtRepetition, needsOrder, needsIncreasingTime bool
}

func resolveFunnel(c call) (*Function, error) {
	if len(c.parameters) == 0 || c.parameters[0] < 0 || c.parameters[0] != math.Trunc(c.parameters[0]) {
		return nil, errcode.New(errcode.BadArguments, "aggregate function %s needs a window, a non-negative integer, as its first parameter", c.name)
	}
	for index, t := range c.types {
		isTime := t.Kind.IsInteger() && !t.Kind.IsSigned() || t.Kind == column.KindDate || t.Kind == column.KindDateTime
		if index == 0 && !isTime || index > 0 && t.Kind != column.KindUInt8 && t.Kind != column.KindBool {
			return nil, c.rejectType(index)
		}
	}
	modes := c.parameters[1:]
	rules := funnelRules{
		window: uint64(min(c.parameters[0], 1<<63)), stepCount: len(c.types) - 1,
		stopsAtRepetition: slices.Contains(modes, 0), needsOrder: slices.Contains(modes, 1), needsIncreasingTime: slices.Contains(modes, 2),
	}
	return &Function{ResultType: column.UInt8, StateType: column.ArrayOf(column.TupleOf(column.UInt64, column.UInt8)), sortStates: sortArrays, NewAccumulator: func() Accumulator {
		return &funnel{rules: rules}
	}}, nil
}

// funnelEvent is a condition that holds at a time. Steps count from 1, and 0 is a row that satisfies none.
type funnelEvent struct {
	time uint64
	step uint8
}

// funnel keeps the events of each group. Its state is Array(Tuple(time, step)), in any order.
type funnel struct {
	rules   funnelRules
	members memberLists
	// times and steps have one element for each entry.
	times []uint64
	steps []uint8
	// rowTimes is a buffer of Add.
	rowTimes []uint64
}

func (f *funnel) Grow(groupCount int) {
	f.members.groups = hashtable.Grow(f.members.groups, groupCount)
}

func (f *funnel) addEvent(id uint32, time uint64, step uint8) {
	f.members.addEntry(id)
	f.times, f.steps = append(f.times, time), append(f.steps, step)
}

func (f *funnel) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	f.rowTimes = column.Resize(f.rowTimes, groups.RowCount)
	cast.CopyNumbers(f.rowTimes, arguments[0])
	conditions := column.MapSlice(arguments[1:], column.GetValues[uint8])
	for row, id := range groups.GetRowIDs() {
		previousCount := len(f.steps)
		for index, condition := range conditions {
			if condition[row] != 0 {
				f.addEvent(id, f.rowTimes[row], uint8(index+1))
			}
		}
		if f.rules.needsOrder && len(f.steps) == previousCount {
			f.addEvent(id, f.rowTimes[row], 0)
		}
	}
}

func (f *funnel) GatherStates(ids []uint32) column.Vector {
	entries, offsets := f.members.list(ids, 0)
	return &column.Array{Offsets: offsets, Elements: &column.Tuple{Fields: []column.Vector{gatherFixed(f.times, entries), gatherFixed(f.steps, entries)}}}
}

func (f *funnel) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	fields := array.UsedElements().(*column.Tuple).Fields
	times, steps := column.GetValues[uint64](fields[0]), column.GetValues[uint8](fields[1])
	for row, id := range assignElements(ids, array).GetRowIDs() {
		if int(steps[row]) > f.rules.stepCount {
			return errcode.New(errcode.CorruptedData, "a state of %s has step %d, expected at most %d", funnelName, steps[row], f.rules.stepCount)
		}
		f.addEvent(id, times[row], steps[row])
	}
	return nil
}

func (f *funnel) GatherResults(ctx context.Context, ids []uint32, _ int) column.Vector {
	levels := make([]uint8, len(ids))
	var events []funnelEvent
	for index := 0; index < len(ids) && (index%1024 != 0 || ctx.Err() == nil); index++ {
		group := f.members.groups[ids[index]]
		events = column.Resize(events, int(group.count))
		for position, entry := len(events)-1, group.last; position >= 0; position, entry = position-1, f.members.previous[entry] {
			events[position] = funnelEvent{f.times[entry], f.steps[entry]}
		}
		slices.SortFunc(events, func(a, b funnelEvent) int { return cmp.Or(cmp.Compare(a.time, b.time), int(a.step)-int(b.step)) })
		levels[index] = f.rules.findLevel(events)
	}
	return column.NewFixed(levels...)
}

// findLevel returns the length of the longest chain of steps 1, 2, ... in sorted events that fits the window.
func (r funnelRules) findLevel(events []funnelEvent) (level uint8) {
	// chains holds, for each step up to level, the first and the last time of the latest chain that has reached it.
	var chains [maximumFunnelSteps + 1]struct{ start, end uint64 }
	for _, event := range events {
		step := event.step
		switch {
		case step == 1:
			chains[1].start, chains[1].end, level = event.time, event.time, max(level, 1)
		case level == 0:
		case r.needsOrder && (step == 0 || step > level+1), r.stopsAtRepetition && step != 0 && step <= level:
			return level
		case step != 0 && step <= level+1:
			previous := chains[step-1]
			if event.time-previous.start > r.window || r.needsIncreasingTime && event.time == previous.end {
				continue
			}
			chains[step].start, chains[step].end, level = previous.start, event.time, max(level, step)
		}
	}
	return level
}

func (f *funnel) SizeBytes() int {
	return f.members.getSizeBytes() + getCapacityBytes(f.times) + getCapacityBytes(f.steps) + getCapacityBytes(f.rowTimes)
}
