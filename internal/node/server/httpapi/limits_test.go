package httpapi

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

func TestSessionTimeoutStartsAfterItsLastRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, key := newSessionStore(0), sessionKey{"user", "id"}
		finishFirst := store.beginRequest(key, time.Minute)
		initial, _ := store.load(key)
		require.NoError(t, store.store(key, initial, sessionState{"staging", settings.Default()}))
		if err := store.store(key, initial, initial); !errors.Is(err, errSessionChanged) {
			t.Errorf("concurrent change: error %v, expected errSessionChanged", err)
		}
		checkAfterDelay := func(delay time.Duration, expectedDatabase string) {
			time.Sleep(delay)
			defer store.beginRequest(key, time.Minute)()
			if state, _ := store.load(key); state.database != expectedDatabase {
				t.Errorf("after %v: database %q, expected %q", delay, state.database, expectedDatabase)
			}
		}
		checkAfterDelay(time.Hour, "staging")
		time.Sleep(time.Hour)
		finishFirst()
		checkAfterDelay(59*time.Second, "staging")
		checkAfterDelay(61*time.Second, "")
	})
}

func TestLargeSessionsLeaveRoomForSmallOnes(t *testing.T) {
	store, large := newSessionStore(100_000), sessionState{settings: settings.Default()}
	large.settings.InsertDeduplicationToken = strings.Repeat("x", 40_000)
	storeSession := func(index int, state sessionState) error {
		key := sessionKey{id: strconv.Itoa(index)}
		defer store.beginRequest(key, time.Hour)()
		return store.store(key, sessionState{}, state)
	}
	require.NoError(t, errors.Join(storeSession(0, large), storeSession(1, large)))
	if err := storeSession(2, large); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Errorf("error %v, expected code 202", err)
	}
	for index := 3; index < 1000; index++ {
		require.NoError(t, storeSession(index, sessionState{"staging", settings.Default()}))
	}
	store.remove(sessionKey{id: "0"})
	require.NoError(t, storeSession(2, large))
}

func TestResponseBuffersWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := operator.NewMemory(nil, "queries", 100<<20)
		pool := newBufferPool(memory.GetLimitBytes())
		newBuffer := func() *bufferReservation {
			return &bufferReservation{ctx: t.Context(), pool: pool, queryMemory: memory.NewReservation()}
		}
		first, second, small := newBuffer(), newBuffer(), newBuffer()
		require.NoError(t, first.reserve(pool.maxBufferBytes))
		require.NoError(t, second.reserve(26<<20))
		if err := second.reserve(30 << 20); !errcode.Is(err, errcode.MemoryLimitExceeded) || !errcode.IsRetryable(err) {
			t.Errorf("error %v, expected the retryable code 241", err)
		}
		require.NoError(t, small.reserve(bufferBytes))
		time.AfterFunc(time.Second, first.release)
		require.NoError(t, second.reserve(pool.maxBufferBytes))
		second.release()
		if small.release(); memory.GetUsedBytes() != 0 || memory.GetPeakBytes() < 76<<20 {
			t.Errorf("%d bytes in use and a peak of %d, expected 0 and at least 76 MiB", memory.GetUsedBytes(), memory.GetPeakBytes())
		}
	})
}
