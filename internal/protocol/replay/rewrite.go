package replay

import (
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// insertKey has the attempt ID or the generation of an insert, or its origin ID without a block ID.
type insertKey struct {
	id        schema.BlockID
	number    uint64
	isAttempt bool
}

func (i Insert) listKeys() (keys []insertKey) {
	if originID := i.Block.Keys.OriginID; originID != 0 {
		return []insertKey{{number: originID, isAttempt: true}}
	}
	for _, id := range i.Block.ListIDs() {
		keys = append(keys, insertKey{id, uint64(i.Block.Generation), false})
	}
	if i.Block.HasContentID() { // Renumbering keeps the attempt ID.
		keys = append(keys, insertKey{i.Block.ID, i.AttemptID, true})
	}
	return keys
}

// ContainsInserts reports whether files have an attempt of each insert of required. A drop frees the generation of an insert
// without a token, so isRetried decides whether another attempt with that generation belongs to the same insert.
func ContainsInserts(files, required []*File, isRetried func(manifest.Block) (bool, error)) (bool, error) {
	var inserts []Insert
	err := ScanChunks(required, func(_ *File, insert Insert) { inserts = append(inserts, insert) }, func() error {
		defer func() { inserts = inserts[:0] }()
		return findInserts(files, inserts, isRetried)
	})
	if errors.Is(err, errAbsent) {
		return false, nil
	}
	return err == nil, err
}

var errAbsent = errors.New("an insert is absent")

// findInserts returns errAbsent unless files have each of required.
func findInserts(files []*File, required []Insert, isRetried func(manifest.Block) (bool, error)) error {
	indexes := map[insertKey][]int{}
	for index, insert := range required {
		for _, key := range insert.listKeys() {
			indexes[key] = append(indexes[key], index)
		}
	}
	hasGeneration, hasAttempt := make([]bool, len(required)), make([]bool, len(required))
	err := scanRecords(files, func(_ *File, insert Insert) error {
		for _, key := range insert.listKeys() {
			for _, index := range indexes[key] {
				if key.isAttempt {
					hasAttempt[index] = true
				} else if insert.Block.HasContentOf(required[index].Block.BlockIdentity) {
					hasGeneration[index] = true
				}
			}
		}
		return nil
	})
	for index := 0; index < len(required) && err == nil; index++ {
		isFound := hasAttempt[index] || hasGeneration[index]
		if block := required[index].Block; isFound && !hasAttempt[index] && block.HasContentID() {
			isFound, err = isRetried(block)
		}
		if err == nil && !isFound {
			return errAbsent
		}
	}
	return err
}
