package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestAbandonedWorkersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task := New(1).NewQuery(time.Now(), 0)
		ctx, cancel := context.WithCancel(t.Context())
		var finishLast func()
		for range maxAbandonedWorkers {
			var err error
			finishLast, err = task.RegisterWorker(ctx)
			require.NoError(t, err)
		}
		cancel()
		synctest.Wait()
		if _, err := task.RegisterWorker(t.Context()); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("error %v, expected a refusal", err)
		}
		finishLast()
		finish, err := task.RegisterWorker(t.Context())
		require.NoError(t, err)
		finish()
	})
}
