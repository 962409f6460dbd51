package replay_test

import (
	"math"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

func TestInsertsOfMergedFileKeepTheirOwnClocks(t *testing.T) {
	file := &replay.File{Partition: "a"}
	for index, clockSeconds := range []uint32{10, 90, 0} {
		block := manifest.Block{ID: schema.BlockID{byte(index)}, BlockIdentity: manifest.BlockIdentity{PartitionCount: 1}}
		file.Inserts = append(file.Inserts, replay.Insert{Block: block, ClockSeconds: clockSeconds})
	}
	batch := replay.PlanBatches([]*replay.File{file})[0]
	for index, expectedSeconds := range []uint32{10, 90, math.MaxUint32} {
		if seconds := batch.SourceSeconds[batch.Blocks[index]]; seconds != expectedSeconds {
			t.Errorf("block %d: SourceSeconds %d, expected %d", index, seconds, expectedSeconds)
		}
	}
}
