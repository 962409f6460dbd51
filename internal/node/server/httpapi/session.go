package httpapi

import (
	"maps"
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
)

type sessionKey struct{ userName, id string }

// sessionState is what SET and USE change.
type sessionState struct {
	database string
	settings settings.Settings
}

type storedSession struct {
	sessionState
	expiryTime time.Time
}

// sessionStore holds the sessions that have run SET or USE. Any other session_id costs nothing, which
// matters because some clients send one with every request. A session lives on one node.
type sessionStore struct {
	mutex    sync.Mutex
	sessions map[sessionKey]*storedSession
}

// load returns the state of the session, or the initial state, and extends the session by timeout.
func (s *sessionStore) load(key sessionKey, timeout time.Duration) (state sessionState, isStored bool) {
	if key.id != "" {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if session := s.sessions[key]; session != nil && time.Now().Before(session.expiryTime) {
			session.expiryTime = time.Now().Add(timeout)
			return session.sessionState, true
		}
	}
	return sessionState{settings: settings.Default()}, false
}

func (s *sessionStore) remove(key sessionKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, key)
}

func (s *sessionStore) store(key sessionKey, timeout time.Duration, state sessionState) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions == nil {
		s.sessions = map[sessionKey]*storedSession{}
	}
	now := time.Now()
	if s.sessions[key] == nil && len(s.sessions) >= maxSessionCount {
		maps.DeleteFunc(s.sessions, func(_ sessionKey, session *storedSession) bool { return now.After(session.expiryTime) })
		if len(s.sessions) >= maxSessionCount {
			return errcode.New(errcode.TooManySimultaneousQueries, "the node already has %d sessions", maxSessionCount)
		}
	}
	s.sessions[key] = &storedSession{sessionState: state, expiryTime: now.Add(timeout)}
	return nil
}
