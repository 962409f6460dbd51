package httpapi

import (
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

const (
	defaultSessionTimeout = time.Minute
	maxSessionTimeout     = time.Hour
	maxSessionCount       = 10_000
	maxIdentifierBytes    = 1024 // For session_id and query_id.
	// unreservedSessionBytes of strings in a session are bounded only by maxSessionCount.
	unreservedSessionBytes = 512
)

type sessionKey struct{ userName, id string }

// sessionState is what SET and USE change.
type sessionState struct {
	database string
	settings settings.Settings
}

type storedSession struct {
	sessionState
	expiryTime time.Time // It does not apply while a request of the session runs.
	extraBytes int64     // Of strings, above unreservedSessionBytes.
}

// sessionStore holds the sessions that have run SET or USE. Any other session_id costs nothing, which
// matters because some clients send one with every request. A session lives on one node.
type sessionStore struct {
	limitBytes int64 // For extraBytes.

	mutex         sync.Mutex
	sessions      map[sessionKey]*storedSession
	requestCounts map[sessionKey]int // Of running requests.
	extraBytes    int64
}

func newSessionStore(limitBytes int64) *sessionStore {
	return &sessionStore{limitBytes: limitBytes, sessions: map[sessionKey]*storedSession{}, requestCounts: map[sessionKey]int{}}
}

// beginRequest keeps the session until timeout after the call of finish.
func (s *sessionStore) beginRequest(key sessionKey, timeout time.Duration) (finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeIfExpiredLocked(key)
	s.requestCounts[key]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.requestCounts[key]--; s.requestCounts[key] == 0 {
			delete(s.requestCounts, key)
		}
		if session := s.sessions[key]; session != nil {
			session.expiryTime = time.Now().Add(timeout)
			s.removeIfExpiredLocked(key)
		}
	}
}

// load returns the state of the session of a running request, or the initial state.
func (s *sessionStore) load(key sessionKey) (state sessionState, isStored bool) {
	if key.id != "" {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if session := s.sessions[key]; session != nil {
			return session.sessionState, true
		}
	}
	return sessionState{settings: settings.Default()}, false
}

func (s *sessionStore) remove(key sessionKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(key)
}

func (s *sessionStore) removeLocked(key sessionKey) {
	if session := s.sessions[key]; session != nil {
		s.extraBytes -= session.extraBytes
		delete(s.sessions, key)
	}
}

func (s *sessionStore) removeIfExpiredLocked(key sessionKey) {
	if session := s.sessions[key]; session != nil && s.requestCounts[key] == 0 && !time.Now().Before(session.expiryTime) {
		s.removeLocked(key)
	}
}

var errSessionChanged = errcode.New(errcode.TooManySimultaneousQueries, "another SET or USE has changed the session meanwhile; repeat the statement")

// store replaces previous, which load returned, with state.
func (s *sessionStore) store(key sessionKey, previous, state sessionState) error {
	textBytes := len(key.userName) + len(key.id) + len(state.database) + state.settings.MeasureChangedValues()
	session := &storedSession{sessionState: state, extraBytes: int64(max(textBytes-unreservedSessionBytes, 0))}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addedCount, addedBytes := 1, session.extraBytes
	if current := s.sessions[key]; current != nil && current.sessionState != previous {
		return errSessionChanged
	} else if current != nil {
		addedCount, addedBytes = 0, addedBytes-current.extraBytes
	}
	isFull := func() bool {
		return len(s.sessions)+addedCount > maxSessionCount || s.extraBytes+addedBytes > s.limitBytes
	}
	if isFull() {
		for other := range s.sessions {
			s.removeIfExpiredLocked(other)
		}
	}
	if isFull() {
		return errcode.New(errcode.TooManySimultaneousQueries, "the node has reached its limit of %d sessions, or of %d bytes for long values in them",
			maxSessionCount, s.limitBytes)
	}
	// The strings of key are substrings of the request.
	s.sessions[sessionKey{strings.Clone(key.userName), strings.Clone(key.id)}] = session
	s.extraBytes += addedBytes
	return nil
}
