package aggregate

import (
	"encoding/binary"
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// sketchVersion is the first byte of a serialized sketch. docs/aggregate-states.md defines the format.
const sketchVersion = 1

// sketchLayout is the second byte of a serialized sketch. The values are part of the format.
type sketchLayout = byte

const (
	layoutHashes sketchLayout = iota + 1
	layoutRegisters
	layoutTimings
	layoutTimingBuckets
	layoutCentroids
)

// maximumSketchRows bounds the rows that a serialized sketch can represent, so that counts are exact as floats.
const maximumSketchRows = 1 << 53

// maximumEstimatedStateBytes bounds the capacity that states get in advance. A sketch in memory can be much larger than its state.
const maximumEstimatedStateBytes = 1 << 20

// sketchAlgorithm operates on sketches of type S, whose zero value is empty.
type sketchAlgorithm[S any] interface {
	// measureBytes returns the size of the allocations that sketch refers to.
	measureBytes(sketch *S) int
	// merge adds source to target. Neither is empty, and source must not be used again.
	merge(target, source *S)
	// encode appends the layout and the payload of sketch, which is not empty.
	encode(buffer []byte, sketch *S) []byte
	// decode fills the empty sketch. It does not retain payload.
	decode(sketch *S, layout sketchLayout, payload []byte) error
}

// sketches holds a summary of bounded size for each group. It implements the methods of Accumulator other than Add and
// GatherResults. Its state is a String.
type sketches[S any] struct {
	algorithm sketchAlgorithm[S]
	groups    []S
	heapBytes int // The sum of measureBytes over groups.
}

func (s *sketches[S]) Grow(groupCount int) { s.groups = hashtable.Grow(s.groups, groupCount) }

// updateGroup calls update, which can allocate, with the sketch of a group.
func (s *sketches[S]) updateGroup(id uint32, update func(sketch *S)) {
	sketch := &s.groups[id]
	s.heapBytes -= s.algorithm.measureBytes(sketch)
	update(sketch)
	s.heapBytes += s.algorithm.measureBytes(sketch)
}

// updateRuns calls updateGroup for each run of groups, which has RunEnds.
func (s *sketches[S]) updateRuns(groups *hashtable.Assignment, update func(sketch *S, start, end uint32)) {
	start := uint32(0)
	for run, end := range groups.RunEnds {
		s.updateGroup(groups.IDs[run], func(sketch *S) { update(sketch, start, end) })
		start = end
	}
}

func (s *sketches[S]) isEmpty(sketch *S) bool { return s.algorithm.measureBytes(sketch) == 0 }

func (s *sketches[S]) GatherStates(ids []uint32) column.Vector {
	states := column.NewStrings()
	sizeBytes := 0
	for _, id := range ids {
		sizeBytes += s.algorithm.measureBytes(&s.groups[id])
	}
	states.Data = column.Grow(states.Data, min(sizeBytes, maximumEstimatedStateBytes))
	var encoded []byte
	for _, id := range ids {
		if !s.isEmpty(&s.groups[id]) {
			s.updateGroup(id, func(sketch *S) { encoded = s.algorithm.encode(append(encoded[:0], sketchVersion), sketch) })
			states.Data = append(column.Grow(states.Data, len(encoded)), encoded...)
		}
		states.FinishValue()
	}
	return states
}

func (s *sketches[S]) MergeStates(ids []uint32, states column.Vector) error {
	encoded, ok := states.(column.StringVector)
	if !ok {
		return rejectState(errors.New("the type is not String; a node of an older version can be the cause"))
	}
	var source S
	for row, id := range ids {
		if err := s.decodeState(&source, encoded.Get(row)); err != nil {
			return rejectState(err)
		}
		s.mergeIntoGroup(id, &source)
	}
	return nil
}

func (s *sketches[S]) decodeState(sketch *S, state []byte) error {
	switch {
	case len(state) == 0:
		return nil
	case state[0] != sketchVersion:
		return fmt.Errorf("version %d, expected %d", state[0], sketchVersion)
	case len(state) <= 2:
		return fmt.Errorf("%d bytes, expected a layout and a payload", len(state))
	}
	return s.algorithm.decode(sketch, state[1], state[2:])
}

func (s *sketches[S]) getSketch(id uint32) *S { return &s.groups[id] }

func (s *sketches[S]) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, _ int) {
	sourceSketches := source.(interface{ getSketch(id uint32) *S })
	for row, id := range ids {
		s.mergeIntoGroup(id, sourceSketches.getSketch(sourceIDs[row]))
	}
}

// mergeIntoGroup adds source to a group, and leaves source empty.
func (s *sketches[S]) mergeIntoGroup(id uint32, source *S) {
	s.updateGroup(id, func(target *S) {
		if s.algorithm.measureBytes(target) < s.algorithm.measureBytes(source) {
			*target, *source = *source, *target
		}
		if !s.isEmpty(source) {
			s.algorithm.merge(target, source)
		}
	})
	var empty S
	*source = empty
}

func (s *sketches[S]) SizeBytes() int { return getCapacityBytes(s.groups) + s.heapBytes }

func rejectState(cause error) error {
	return errcode.New(errcode.CorruptedData, "invalid state of an aggregate function: %w", cause)
}

func rejectLayout(layout sketchLayout) error {
	return fmt.Errorf("layout %d does not belong to the function", layout)
}

// readUvarint reads a number in the range [minimum, maximum] from the start of payload.
func readUvarint(payload []byte, name string, minimum, maximum uint64) (value uint64, rest []byte, err error) {
	value, length := binary.Uvarint(payload)
	if length <= 0 {
		return 0, nil, fmt.Errorf("%s is truncated or exceeds 64 bits", name)
	}
	if value < minimum || value > maximum {
		return 0, nil, fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return value, payload[length:], nil
}
