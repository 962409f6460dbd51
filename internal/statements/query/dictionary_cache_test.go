package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

const testDictionaryBytes = 100

// loadTestDictionary calls beforeLoad, which can be nil, if it reads the dictionary.
func loadTestDictionary(ctx context.Context, c *dictionaryCache, uuid string, s *session, beforeLoad func() error) error {
	_, _, err := c.acquireOrLoad(ctx, plan.DictionaryKey{UUID: uuid}, s, "", func(wait func() error) error { return wait() }, func() (data plan.Data, err error) {
		if beforeLoad != nil {
			err = beforeLoad()
		}
		return plan.Data{Block: &column.Block{}, Dictionary: &plan.DictionaryIndex{SizeBytes: testDictionaryBytes}}, err
	})
	return err
}

func TestUnusedDictionariesYieldMemoryToQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := operator.NewMemory(nil, "the node", 10*testDictionaryBytes)
		c := newDictionaryCache(memory)
		ended, end := context.WithCancel(t.Context())
		require.NoError(t, loadTestDictionary(t.Context(), c, "used", &session{}, nil))
		require.NoError(t, loadTestDictionary(ended, c, "unused", &session{}, nil))
		end()
		synctest.Wait()
		reservation := memory.OpenAccount("the query", 0, operator.Claim{CanPreempt: func() bool { return false }}).NewReservation()
		require.NoError(t, reservation.Reserve(6*testDictionaryBytes))
		if len(c.entries) != 2 {
			t.Errorf("%d dictionaries while memory is free, expected 2", len(c.entries))
		}
		require.NoError(t, reservation.Reserve(9*testDictionaryBytes))
		checkError(t, reservation.Reserve(9*testDictionaryBytes+1), errcode.MemoryLimitExceeded, "the node")
		if c.entries[plan.DictionaryKey{UUID: "used"}] == nil {
			t.Error("the dictionary of a running statement was evicted")
		}
	})
}

func TestConcurrentStatementsShareLoadOfDictionary(t *testing.T) {
	now, errLoad := time.Now(), errors.New("the load has failed")
	older, younger := session{Now: now.Add(-time.Second)}, session{Now: now.Add(time.Second)}
	for name, example := range map[string]struct {
		loader, waiter    session
		loadError         error
		expectedLoadCount int64 // Of the waiters.
	}{
		"shared":                   {loader: session{Now: now}, waiter: older},
		"failed":                   {loader: session{Now: now}, waiter: older, loadError: errLoad, expectedLoadCount: 1},
		"younger than a restarted": {loader: session{Now: now, MemoryRestartCount: 1}, waiter: younger},
		"older than a restarted":   {loader: session{Now: now, MemoryRestartCount: 1}, waiter: older, expectedLoadCount: 5},
		"write behind a query":     {loader: session{Now: now}, waiter: session{IsForWrite: true}, expectedLoadCount: 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newDictionaryCache(operator.NewMemory(nil, "the node", 10*testDictionaryBytes))
			var statements sync.WaitGroup
			statements.Go(func() {
				err := loadTestDictionary(t.Context(), c, "d", &example.loader, func() error { time.Sleep(time.Minute); return example.loadError })
				if !errors.Is(err, example.loadError) {
					t.Errorf("%s: error %v, expected %v", name, err, example.loadError)
				}
			})
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if err := loadTestDictionary(ctx, c, "d", &younger, nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s: error %v of a waiting statement, expected its timeout", name, err)
			}
			var loadCount atomic.Int64
			for range 5 {
				statements.Go(func() {
					if err := loadTestDictionary(t.Context(), c, "d", &example.waiter, func() error { loadCount.Add(1); time.Sleep(time.Second); return nil }); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			if statements.Wait(); loadCount.Load() != example.expectedLoadCount {
				t.Errorf("%s: %d further loads, expected %d", name, loadCount.Load(), example.expectedLoadCount)
			}
		})
	}
}

func TestOnlyFragmentsOfOneHolderWaitForItsFetch(t *testing.T) {
	cache, key := newDictionaryCache(operator.NewMemory(nil, "the node", 1<<20)), plan.DictionaryKey{UUID: "rates"}
	errWaits, errLoads := errors.New("it waits"), errors.New("it loads")
	acquire := func(holder string, load func() (plan.Data, error)) error {
		_, _, err := cache.acquireOrLoad(t.Context(), key, &session{}, holder, func(func() error) error { return errWaits }, load)
		return err
	}
	_ = acquire("frozen", func() (plan.Data, error) {
		for holder, expected := range map[string]error{"frozen": errWaits, "other": errLoads, "": errLoads} {
			if err := acquire(holder, func() (plan.Data, error) { return plan.Data{}, errLoads }); !errors.Is(err, expected) {
				t.Errorf("holder %q: %v, expected that %v", holder, err, expected)
			}
		}
		return plan.Data{}, errLoads
	})
}
