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
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func newAdmissionService(memoryBytes int64) *Service {
	return &Service{
		liveLane:   lane{memory: limiter{capacity: memoryBytes}},
		bulkLane:   lane{isBulk: true, memory: limiter{capacity: memoryBytes}},
		spillBytes: memoryBytes, scheduler: scheduler.New(1),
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

func TestOnlyBackfillWaitsForMergesAndReplicas(t *testing.T) {
	s := newAdmissionService(1 << 30)
	s.config.Shards = &fakeShardClient{}
	backfill := commitRequest{lane: &s.bulkLane, sizeBytes: 1 << 20}
	for name, c := range map[string]struct {
		request   commitRequest
		partCount int
		lagBytes  int64
		expected  time.Duration
	}{
		"merges keep up":     {backfill, 300, 1 << 20, 0},
		"merges are behind":  {backfill, 400, 0, 200 * time.Millisecond},
		"replica is behind":  {backfill, 0, 1 << 30, 200 * time.Millisecond},
		"delay is bounded":   {backfill, 5000, 0, time.Second},
		"live insert":        {commitRequest{lane: &s.liveLane, sizeBytes: 1 << 20}, 5000, 1 << 30, 0},
		"forwardable insert": {commitRequest{lane: &s.bulkLane, sizeBytes: maxForwardedBytes}, 5000, 0, forwardHedgeDelay / 2},
	} {
		finish := s.scheduler.ReportMergeBacklog(c.partCount)
		s.config.GetLagBytes = func(int) int64 { return c.lagBytes }
		c.request.table = &schema.Table{}
		if delay := s.getBatchInterval(&c.request); delay != c.expected {
			t.Errorf("%s: delay %v, expected %v", name, delay, c.expected)
		}
		finish()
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
