package aggregate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// funnelMode is a set of the options of windowFunnel.
type funnelMode uint8

const (
	strictOrder         funnelMode = 1 << iota // An event that is not the next step ends the search.
	strictDeduplication                        // A repeated step ends the search.
	strictIncrease                             // Each step is later than the previous one.
)

var funnelModes = map[string]funnelMode{
	"strict_order": strictOrder, "strict_deduplication": strictDeduplication, "strict_increase": strictIncrease,
}

const maximumFunnelSteps = 32

// IsModeParameter reports whether the parameter of function name with the given index is a string for ParseMode.
func IsModeParameter(name string, index int) bool {
	return index > 0 && strings.HasPrefix(name, "windowFunnel")
}

// ParseMode returns the number that stands for a string among the parameters of Resolve.
func ParseMode(text string) (float64, error) {
	mode, ok := funnelModes[text]
	if !ok {
		return 0, errcode.New(errcode.BadArguments, "mode %.100q of aggregate function windowFunnel is not supported, expected one of %v",
			text, slices.Sorted(maps.Keys(funnelModes)))
	}
	return float64(mode), nil
}

func resolveFunnel(c call) (*Function, error) {
	if len(c.parameters) == 0 || c.parameters[0] < 0 || c.parameters[0] != math.Trunc(c.parameters[0]) {
		return nil, errcode.New(errcode.BadArguments, "aggregate function %s needs a non-negative integer as its first parameter", c.name)
	}
	for index, t := range c.types {
		isTime := t.Kind.IsUnsigned() || t.Kind == column.KindDate || t.Kind == column.KindDateTime
		if t.Kind != column.KindUInt8 && t.Kind != column.KindBool && (index > 0 || !isTime) {
			return nil, c.rejectType(index)
		}
	}
	search := funnelSearch{stepCount: uint8(len(c.types) - 1), duration: uint64(min(c.parameters[0], 1<<63))}
	for _, mode := range c.parameters[1:] {
		search.mode |= funnelMode(mode)
	}
	eventType := column.TupleOf(column.UInt64, column.UInt8)
	return &Function{ResultType: column.UInt8, StateType: column.ArrayOf(eventType), NewAccumulator: func() Accumulator {
		return &funnels{funnelSearch: search, arrayCollector: arrayCollector{values: column.NewVector(eventType), limit: math.MaxUint32}}
	}}, nil
}

// funnelEvent is one condition that holds in one row.
type funnelEvent struct {
	time uint64
	step uint8 // From 1. With strictOrder, 0 stands for a row in which no condition holds.
}

// funnels collects the events of each group. Its state is Array(Tuple(time, step)).
type funnels struct {
	arrayCollector
	funnelSearch
}

func (f *funnels) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	conditions := column.MapSlice(arguments[1:], column.GetValues[uint8])
	var rows []uint32
	var steps []uint8
	for row := range uint32(groups.RowCount) {
		previousCount := len(rows)
		for index, flags := range conditions {
			if flags[row] != 0 {
				rows, steps = append(rows, row), append(steps, uint8(index+1))
			}
		}
		if len(rows) == previousCount && f.mode&strictOrder != 0 {
			rows, steps = append(rows, row), append(steps, 0)
		}
	}
	times := make([]uint64, len(rows))
	cast.CopyNumbers(times, arguments[0].Gather(rows))
	events := &column.Tuple{Fields: []column.Vector{column.NewFixed(times...), column.NewFixed(steps...)}}
	ids := column.GatherValues(nil, groups.GetRowIDs(), rows)
	f.arrayCollector.Add(&hashtable.Assignment{RowCount: len(ids), IDs: ids}, []column.Vector{events})
}

func (f *funnels) MergeStates(ids []uint32, states column.Vector) error {
	for _, step := range column.GetValues[uint8](states.(*column.Array).UsedElements().(*column.Tuple).Fields[1]) {
		if step > f.stepCount {
			return rejectState(fmt.Errorf("an event has step %d, expected at most %d", step, f.stepCount))
		}
	}
	return f.arrayCollector.MergeStates(ids, states)
}

func (f *funnels) GatherResults(ids []uint32, _ int) column.Vector {
	fields := f.values.(*column.Tuple).Fields
	times, steps, levels := column.GetValues[uint64](fields[0]), column.GetValues[uint8](fields[1]), make([]uint8, len(ids))
	for row := range ids {
		entries, _ := f.members.list(ids[row:row+1], 0)
		events := column.MapSlice(entries, func(entry uint32) funnelEvent { return funnelEvent{times[entry], steps[entry]} })
		slices.SortFunc(events, func(a, b funnelEvent) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.step, b.step)) })
		levels[row] = f.findLevel(events)
	}
	return column.NewFixed(levels...)
}

type funnelSearch struct {
	stepCount uint8
	duration  uint64 // The most time from the first step of a chain to its last.
	mode      funnelMode
}

// findLevel returns the length of the longest chain of the steps 1, 2, ... in sorted events.
func (s funnelSearch) findLevel(events []funnelEvent) (level uint8) {
	// chains[n] is the chain of n steps that started last, for n from 1 to level.
	var chains [maximumFunnelSteps + 1]struct{ startTime, endTime uint64 }
	for _, event := range events {
		switch {
		case event.step == 1:
			chains[1].startTime, chains[1].endTime, level = event.time, event.time, max(level, 1)
		case event.step == 0 || event.step > level+1:
			if s.mode&strictOrder != 0 && level > 0 {
				return level
			}
		case event.step <= level && s.mode&strictDeduplication != 0:
			return level
		default:
			chain := chains[event.step-1]
			if event.time-chain.startTime <= s.duration && (chain.endTime < event.time || s.mode&strictIncrease == 0) {
				chain.endTime = event.time
				chains[event.step], level = chain, max(level, event.step)
			}
		}
	}
	return level
}
