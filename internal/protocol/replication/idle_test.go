package replication

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSlowRegistryGetsFewerChecks(t *testing.T) {
	for _, c := range []struct {
		groupCount      int
		latency         time.Duration
		expectedPercent int
	}{
		{1, 5 * time.Second, 100}, {400, 0, 100}, {400, 20 * time.Millisecond, 100},
		{400, 40 * time.Millisecond, 50}, {4000, 40 * time.Millisecond, 50}, {400, 5 * time.Second, 12},
	} {
		g := &Group{config: Config{Random: rand.New(rand.NewPCG(1, 2)).Uint64}, clusterGroupCount: c.groupCount, clock: Clock{RegistryLatency: c.latency}}
		checkCount := 0
		for range 100_000 {
			if !g.mayOmitCheck() {
				checkCount++
			}
		}
		if percent := checkCount / 1000; percent < c.expectedPercent-1 || percent > c.expectedPercent+1 {
			t.Errorf("%d groups at a latency of %s run %d%% of their checks, expected %d%%", c.groupCount, c.latency, percent, c.expectedPercent)
		}
	}
}
