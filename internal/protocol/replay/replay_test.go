package replay

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestFullBatchEndsBeforeTheNextFile(t *testing.T) {
	var files []*File
	for fileIndex, insertCount := range []int{2, 2, 5, 1} {
		file := &File{Partition: "all"}
		for index := range insertCount {
			block := manifest.Block{ID: schema.BlockID{byte(fileIndex), byte(index)}, BlockIdentity: manifest.BlockIdentity{PartitionCount: 1}}
			file.Inserts = append(file.Inserts, Insert{Block: block, RowCount: fullBatchRows / 2})
		}
		files = append(files, file)
	}
	var blockCounts []int
	for _, batch := range PlanBatches(files) {
		blockCounts = append(blockCounts, len(batch.Blocks))
	}
	if expected := []int{4, 5, 1}; !slices.Equal(blockCounts, expected) {
		t.Errorf("block counts %v, expected %v", blockCounts, expected)
	}
}
