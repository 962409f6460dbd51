package ingest

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

func newAdmissionService(memoryBytes int64) *Service {
	return &Service{
		liveLane:   lane{memory: limiter{capacity: memoryBytes}},
		bulkLane:   lane{isBulk: true, memory: limiter{capacity: memoryBytes}},
		spillBytes: memoryBytes, scheduler: scheduler.New(1), maxLiveVolumeBytes: maxLiveInsertBytes,
	}
}

func TestLimiterServesEarliestDeadlineFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, now, order := &limiter{capacity: 2}, time.Now(), make(chan int, 4)
		require.NoError(t, l.acquire(t.Context(), 0, now, 5)) // An idle limiter grants any amount.
		cancelled, cancel := context.WithCancel(t.Context())
		for _, seconds := range []int{3, 0, 1, 2} {
			ctx := t.Context()
			if seconds == 0 {
				ctx = cancelled
			}
			go func() {
				if l.acquire(ctx, 0, now.Add(time.Duration(seconds)*time.Second), 2) == nil {
					order <- seconds
					l.add(0, -2)
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		l.add(0, -5)
		if actual := []int{<-order, <-order, <-order}; !slices.Equal(actual, []int{1, 2, 3}) {
			t.Errorf("deadlines were served in the order %v", actual)
		}
	})
}

type producer struct {
	clientCount     int
	request         AdmissionRequest
	latency, pause  time.Duration
	keepsConnection bool
	expectedIsBulk  bool
}

// countMisclassified sends inserts for 10 s, and judges those after the first second, in which the volume of a flow builds up.
func (p producer) countMisclassified(t *testing.T, service *Service) int64 {
	var count atomic.Int64
	var clients sync.WaitGroup
	for range p.clientCount {
		clients.Go(func() {
			request := p.request
			if p.keepsConnection {
				request.Connection = &Connection{}
			}
			for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(p.pause) {
				admission, err := service.Admit(t.Context(), request)
				if err != nil {
					t.Error(err)
					return
				}
				if admission.lane.isBulk != p.expectedIsBulk && time.Since(startTime) > time.Second {
					count.Add(1)
				}
				time.Sleep(p.latency)
				admission.recordOutcome(outcome{})
				admission.Release()
			}
		})
	}
	clients.Wait()
	return count.Load()
}

func TestLanesSeparateBackfillFromLiveInserts(t *testing.T) {
	const ms = time.Millisecond
	withSize := func(sizeBytes int64) AdmissionRequest { return AdmissionRequest{SizeBytes: sizeBytes} }
	live := producer{clientCount: 1, request: withSize(345_000), latency: 40 * ms, pause: 60 * ms, keepsConnection: true}
	for name, other := range map[string]producer{
		"through a load balancer": {clientCount: 10, request: withSize(690_000), latency: 100 * ms, expectedIsBulk: true},
		"held back by merges":     {clientCount: 10, request: withSize(690_000), latency: 2000 * ms, expectedIsBulk: true},
		"smaller batches":         {clientCount: 32, request: withSize(70_000), latency: 50 * ms, expectedIsBulk: true},
		"equal batches":           {clientCount: 32, request: withSize(345_000), latency: 100 * ms, keepsConnection: true, expectedIsBulk: true},
		"one connection":          {clientCount: 1, request: withSize(690_000), latency: 30 * ms, keepsConnection: true, expectedIsBulk: true},
		"rare large inserts":      {clientCount: 1, request: withSize(16 << 20), latency: 500 * ms, pause: 3000 * ms, expectedIsBulk: true},
		"largest size class":      {clientCount: 1, request: withSize(maxLiveInsertBytes), latency: 500 * ms, expectedIsBulk: true},
		"with a priority":         {clientCount: 1, request: AdmissionRequest{SizeBytes: 100, Priority: 1}, pause: 1000 * ms, expectedIsBulk: true},
		"many small producers":    {clientCount: 500, request: withSize(1), latency: 20 * ms, pause: 1000 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := newAdmissionService(1 << 30)
			var producers sync.WaitGroup
			for _, p := range []producer{live, other} {
				producers.Go(func() {
					if count := p.countMisclassified(t, service); count > 0 {
						t.Errorf("%s: %d inserts of %+v got the other lane", name, count, p)
					}
				})
			}
			producers.Wait()
		})
	}
}

// A load balancer uses a few of its connections again at once.
func TestBusyConnectionJoinsBackfillOfIdleOnes(t *testing.T) {
	var flows flowTable
	for range 10 {
		flows.beginInsert(false, 690_000)
	}
	if volumeBytes, _ := flows.beginInsert(true, 690_000); volumeBytes <= maxLiveInsertBytes {
		t.Errorf("volume %d, expected that of all 11 inserts", volumeBytes)
	}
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
	if usedBytes, capacity := service.liveLane.memory.getUsed(), service.liveLane.memory.capacity; usedBytes > capacity/2 {
		t.Errorf("the flood holds %d bytes of the live lane, expected at most half of %d", usedBytes, capacity)
	}
	if admit(1 << 19).lane.isBulk {
		t.Error("an insert of half the size of the flood's is in the bulk lane")
	}
}
