package ingest

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWindowsWaitForMemoryWithoutDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes, windowBytes = 32 << 20, 8 << 20
		service := newAdmissionService(capacityBytes)
		getUsedBytes := func() int64 { return service.liveLane.memory.getUsed() + service.bulkLane.memory.getUsed() }
		var group sync.WaitGroup
		for range 100 {
			admission, err := service.Admit(t.Context(), AdmissionRequest{SizeBytes: 1000})
			require.NoError(t, err)
			group.Go(func() {
				defer admission.Release()
				time.Sleep(time.Millisecond)
				err := admission.ReserveWindow(windowBytes)
				if usedBytes := getUsedBytes(); err != nil || usedBytes < windowBytes || usedBytes > 2*capacityBytes {
					t.Errorf("error %v with %d bytes reserved, expected a charged window within the capacity", err, usedBytes)
				}
				time.Sleep(time.Millisecond)
			})
		}
		group.Wait()
		if usedBytes := getUsedBytes(); usedBytes != 0 {
			t.Errorf("%d bytes remain reserved, expected 0", usedBytes)
		}
	})
}
