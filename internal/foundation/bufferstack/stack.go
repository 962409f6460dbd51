// Package bufferstack keeps large buffers between uses.
//
// A sync.Pool would not: it has a slot for each processor, so it holds more buffers than are ever in use together, and drops
// each after two garbage collections. Every replacement is cleared and page-faulted again.
package bufferstack

import (
	"slices"
	"sync"
	"time"
)

// Stack returns the most recently used buffer first. It is safe for concurrent use.
type Stack[T any] struct {
	// IdleTimeout is how long an unused buffer is kept.
	IdleTimeout time.Duration

	mutex   sync.Mutex
	entries []entry[T] // Oldest first. A timer is pending unless it is empty.
	timer   *time.Timer
}

type entry[T any] struct {
	buffer     *T
	expiryTime time.Time
}

// Get returns a buffer from Put, or a zero one.
func (s *Stack[T]) Get() *T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := len(s.entries) - 1
	if last < 0 {
		return new(T)
	}
	buffer := s.entries[last].buffer
	s.entries = slices.Delete(s.entries, last, last+1)
	return buffer
}

// Put takes over buffer.
func (s *Stack[T]) Put(buffer *T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(s.entries, entry[T]{buffer, time.Now().Add(s.IdleTimeout)})
	if s.timer == nil {
		s.timer = time.AfterFunc(s.IdleTimeout, s.removeExpired)
	}
}

func (s *Stack[T]) removeExpired() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.entries = slices.DeleteFunc(s.entries, func(idle entry[T]) bool { return !idle.expiryTime.After(now) })
	if len(s.entries) == 0 {
		s.timer = nil
	} else {
		s.timer.Reset(s.entries[0].expiryTime.Sub(now))
	}
}
