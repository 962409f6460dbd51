package query

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// A flood usually repeats a few queries with other values. A query whose shape is rarer on its coordinator gets a higher priority, by so
// much that all shapes are admitted at the same rate. Otherwise the flood would refuse nearly every other query too.

const (
	shapeCounterCount = 1 << 10
	// The counts are halved after each shapeHalfLife.
	shapeHalfLife = 10 * time.Second
	// maximumShapeBytes of a text decide its shape.
	maximumShapeBytes = 2 << 10
	// maximumPriorityBonus leaves the threshold room to refuse rare shapes as well.
	maximumPriorityBonus = 5
)

// shapeCounter is safe for concurrent use. Shapes whose hashes collide share a count.
type shapeCounter struct {
	mutex        sync.Mutex
	counts       [shapeCounterCount]float32
	highestCount float32
	halvingTime  time.Time
}

// hashShape omits numbers, strings and the lengths of lists.
func hashShape(userName, text string) (hash uint32) {
	for _, part := range []string{userName, text[:min(len(text), maximumShapeBytes)]} {
		isQuoted := false
		for _, c := range []byte(part) {
			if isQuoted = isQuoted != (c == '\''); !isQuoted && c >= 'A' {
				hash = (hash ^ uint32(c)) * 16777619 // The prime of FNV.
			}
		}
	}
	return hash ^ hash>>16
}

// count records a query, and returns the bonus of its priority.
func (s *shapeCounter) count(userName, text string) (bonus float64) {
	count := &s.counts[hashShape(userName, text)%shapeCounterCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := time.Since(s.halvingTime); elapsed >= shapeHalfLife {
		factor := float32(math.Exp2(-elapsed.Seconds() / shapeHalfLife.Seconds()))
		for index := range s.counts {
			s.counts[index] *= factor
		}
		s.highestCount, s.halvingTime = s.highestCount*factor, time.Now()
	}
	*count++
	s.highestCount = max(s.highestCount, *count)
	return min(math.Log(float64(s.highestCount / *count)), maximumPriorityBonus)
}

func (e *Executor) drawAdmission(userName, text string) Admission {
	return Admission{Priority: rand.ExpFloat64() + e.shapes.count(userName, text), arrivalTime: time.Now()}
}
