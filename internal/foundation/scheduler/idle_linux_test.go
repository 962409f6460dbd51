package scheduler

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestIdleMeterNeedsTwoSamples(t *testing.T) {
	_, err := readIdleMeter()
	require.NoError(t, err)
	var meter idleMeter
	if _, isKnown := meter.measureIdleShare(); isKnown {
		t.Error("the first sample has a result")
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if share, isKnown := meter.measureIdleShare(); isKnown && share <= 1 {
			return
		}
	}
	t.Error("no later sample has a share of at most 1")
}
