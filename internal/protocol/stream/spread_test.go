package stream

import (
	"fmt"
	"reflect"
	"testing"
)

func TestPlanSpread(t *testing.T) {
	makeShard := func(sizeBytes uint64, prefix string, weights ...float64) Occupancy {
		occupancy := Occupancy{SizeBytes: sizeBytes, Weights: map[string]float64{}}
		for index, weight := range weights {
			occupancy.Weights[fmt.Sprint(prefix, index)] = weight
		}
		return occupancy
	}
	for _, test := range []struct {
		name     string
		shards   map[int]Occupancy
		sources  []int
		expected []Move
	}{
		{"equal counts", map[int]Occupancy{1: makeShard(90, "a", 1, 1, 1), 2: makeShard(99, "b", 1, 1, 1), 3: {}}, []int{1, 2, 3}, []Move{{"b0", 3}, {"a0", 3}}},
		{"one source", map[int]Occupancy{1: makeShard(90, "a", 1, 1, 1), 2: makeShard(99, "b", 1, 1, 1), 3: {}}, []int{1}, []Move{{"a0", 3}}},
		{"the only stream", map[int]Occupancy{1: makeShard(90, "a", 9), 2: {}}, []int{1}, nil},
		{"a target that is as full", map[int]Occupancy{1: makeShard(100, "a", 1, 1, 1, 1), 2: {SizeBytes: 80}}, []int{1}, nil},
		{"the emptier target", map[int]Occupancy{1: makeShard(100, "a", 1, 1), 2: {SizeBytes: 70}, 3: {SizeBytes: 10}}, []int{1}, []Move{{"a0", 3}}},
		{"a stream that is too heavy", map[int]Occupancy{1: makeShard(100, "a", 50, 5, 5), 2: makeShard(0, "b", 20)}, []int{1}, []Move{{"a1", 2}, {"a2", 2}}},
		{"noise", map[int]Occupancy{1: makeShard(100, "a", 100, 1, 1), 2: makeShard(0, "b", 95)}, []int{1}, nil},
	} {
		if actual := PlanSpread(test.shards, test.sources); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: moves %v, expected %v", test.name, actual, test.expected)
		}
	}
}
