package engine

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// HANG-308. An attempt to remove the seal would advance stepTime.
func TestExpectedFailureOtherShardsKeepAbandonedSeal(t *testing.T) {
	source := &schema.Table{Seal: &schema.Seal{Version: 7, PartitionIDs: []string{"1"}}}
	sealTime := time.Now().Add(-100 * abandonedArchiveAge)
	for _, shardNumber := range []int{2, 3} {
		e, clock := &Engine{node: topology.Node{Shard: shardNumber}}, &archiveClock{sealVersion: source.Seal.Version, stepTime: sealTime}
		if err := e.runDueArchive(t.Context(), source, clock, false, false); err != nil || !clock.stepTime.Equal(sealTime) {
			t.Errorf("shard %d: error %v and stepTime %v, expected no attempt since %v", shardNumber, err, clock.stepTime, sealTime)
		}
	}
}
