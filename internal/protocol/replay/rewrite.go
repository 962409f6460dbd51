package replay

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MayBeRewritten takes a backup's files of one partition. It reports whether the partition was dropped since, still lacks
// some of their inserts, and has other rows that may stand in their place. listActive returns the partition's present inserts.
func MayBeRewritten(files []*File, table *manifest.Table, listActive func() ([]Insert, error)) (bool, error) {
	if !slices.ContainsFunc(files, func(file *File) bool { return file.GetVisibility(table) == manifest.Dropped }) {
		return false, nil
	}
	active, err := listActive()
	var backedUp []Insert
	for _, file := range files {
		backedUp = append(backedUp, file.Inserts...)
	}
	return !containsAll(backedUp, active) && !containsAll(active, backedUp), err
}

// containsAll reports whether inserts has an attempt of each of required.
func containsAll(inserts, required []Insert) bool {
	type key struct {
		id         schema.BlockID
		generation uint32
	}
	listKeys := func(block manifest.Block) []key {
		keys := []key{{block.ID, block.Generation}}
		if block.HasAlias {
			keys = append(keys, key{schema.BlockID(block.ContentHash), block.Generation})
		}
		return keys
	}
	hasKey := map[key]bool{}
	for _, insert := range inserts {
		for _, k := range listKeys(insert.Block) {
			hasKey[k] = true
		}
	}
	return !slices.ContainsFunc(required, func(insert Insert) bool {
		return !slices.ContainsFunc(listKeys(insert.Block), func(k key) bool { return hasKey[k] })
	})
}
