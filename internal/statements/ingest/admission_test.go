package ingest

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func newAdmissionService(memoryBytes int64) *Service {
	return &Service{
		liveLane:   lane{memory: limiter{capacity: memoryBytes}, cpu: limiter{capacity: 1}},
		bulkLane:   lane{isBulk: true, memory: limiter{capacity: memoryBytes}, cpu: limiter{capacity: 1}},
		spillBytes: memoryBytes,
	}
}

func TestLimiterServesEarliestDeadlineFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, now, order := &limiter{capacity: 2}, time.Now(), make(chan int, 4)
		require.NoError(t, l.acquire(t.Context(), now, 5)) // An idle limiter grants any amount.
		cancelled, cancel := context.WithCancel(t.Context())
		for _, seconds := range []int{3, 0, 1, 2} {
			ctx := t.Context()
			if seconds == 0 {
				ctx = cancelled
			}
			go func() {
				if l.acquire(ctx, now.Add(time.Duration(seconds)*time.Second), 2) == nil {
					order <- seconds
					l.add(-2)
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		l.add(-5)
		if actual := []int{<-order, <-order, <-order}; !slices.Equal(actual, []int{1, 2, 3}) {
			t.Errorf("deadlines were served in the order %v", actual)
		}
	})
}

func TestLaneFollowsUseOfConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newAdmissionService(1 << 30)
		// isBulkAfter sends 20 inserts that take 50 ms each, and reports the lane of the last.
		isBulkAfter := func(request AdmissionRequest, pause time.Duration) (isBulk bool) {
			request.Connection = &Connection{}
			for range 20 {
				admission, err := service.Admit(t.Context(), request)
				require.NoError(t, err)
				time.Sleep(50 * time.Millisecond)
				admission.recordOutcome(outcome{})
				admission.Release()
				isBulk = admission.lane.isBulk
				time.Sleep(pause)
			}
			return isBulk
		}
		for _, c := range []struct {
			name           string
			request        AdmissionRequest
			pause          time.Duration
			expectedIsBulk bool
		}{
			{"back to back", AdmissionRequest{SizeBytes: 1 << 20}, time.Millisecond, true},
			{"with pauses", AdmissionRequest{SizeBytes: 1 << 20}, 50 * time.Millisecond, false},
			{"large with pauses", AdmissionRequest{SizeBytes: 16 << 20}, time.Second, true},
			{"with a priority", AdmissionRequest{SizeBytes: 100, Priority: 1}, time.Second, true},
		} {
			if actual := isBulkAfter(c.request, c.pause); actual != c.expectedIsBulk {
				t.Errorf("%s: bulk lane %v, expected %v", c.name, actual, c.expectedIsBulk)
			}
		}
		if service.selectLane(true, 1<<19, 0).isBulk {
			t.Error("an insert of half the size of the backfill's is in the bulk lane")
		}
	})
}

func TestOverloadDelaysAndThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newAdmissionService(32 << 20)
		bulk := AdmissionRequest{SizeBytes: 8 << 20}
		first, err := service.Admit(t.Context(), bulk)
		require.NoError(t, err)
		defer first.Release()

		// The first client sends nothing, so the second waits only until the estimate expires.
		start := time.Now()
		second, err := service.Admit(t.Context(), bulk)
		require.NoError(t, err)
		defer second.Release()
		if waited := time.Since(start); waited != estimateLifetime {
			t.Errorf("waited %v, expected %v", waited, estimateLifetime)
		}
		receive := func(admission *Admission, sizeBytes int) error {
			_, err := io.Copy(io.Discard, admission.NewReader(strings.NewReader(strings.Repeat("x", sizeBytes))))
			return err
		}
		require.NoError(t, receive(second, 16<<20))
		if _, err := service.Admit(t.Context(), bulk); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("admission to a full lane: %v, expected a refusal", err)
		}
		live, err := service.Admit(t.Context(), AdmissionRequest{SizeBytes: 1 << 10})
		require.NoError(t, err)
		live.Release()
		if err := receive(first, 20<<20); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("growth beyond twice the capacity: %v, expected a refusal", err)
		}
		first.Release()
		if err := receive(second, 20<<20); !errcode.Is(err, errcode.IncorrectData) {
			t.Errorf("one block beyond twice the capacity: %v, expected a permanent error", err)
		}
	})
}

func TestOnlyBackfillWaitsForMerges(t *testing.T) {
	s := &Service{bulkLane: lane{isBulk: true}}
	backfill := commitRequest{lane: &s.bulkLane, sizeBytes: maxLiveInsertBytes}
	for name, c := range map[string]struct {
		request   commitRequest
		partCount int
		expected  time.Duration
	}{
		"merges keep up":     {backfill, undelayedPartCount, 0},
		"merges are behind":  {backfill, undelayedPartCount + 100, 100 * delayPerPart},
		"delay is bounded":   {backfill, 5000, maxMergeDelay},
		"live insert":        {commitRequest{lane: &s.liveLane, sizeBytes: maxLiveInsertBytes}, 5000, 0},
		"forwardable insert": {commitRequest{lane: &s.bulkLane, sizeBytes: maxForwardedBytes}, 5000, 0},
	} {
		s.config.CountUnmergedParts = func() int { return c.partCount }
		if delay := s.getMergeDelay(&c.request); delay != c.expected {
			t.Errorf("%s: delay %v, expected %v", name, delay, c.expected)
		}
	}
}

func TestManyNewConnectionsLeaveCapacityInLiveLane(t *testing.T) {
	service := newAdmissionService(256 << 20)
	admit := func(sizeBytes int64) *Admission {
		admission, err := service.Admit(t.Context(), AdmissionRequest{Connection: &Connection{}, SizeBytes: sizeBytes})
		require.NoError(t, err)
		t.Cleanup(admission.Release)
		return admission
	}
	for range 60 {
		admit(1 << 20)
	}
	if usedBytes, capacity := service.liveLane.memory.add(0), service.liveLane.memory.capacity; usedBytes > capacity/2 {
		t.Errorf("the flood holds %d bytes of the live lane, expected at most half of %d", usedBytes, capacity)
	}
	if admit(1 << 19).lane.isBulk {
		t.Error("an insert of half the size of the flood's is in the bulk lane")
	}
}
