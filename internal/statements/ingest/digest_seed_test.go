package ingest

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// seedSources is a catalog with a key, and a shard that has a record of every token.
type seedSources struct {
	Shards
	contentid.Catalog
	key *[16]byte
}

const recordedSeed = 7

func (s seedSources) GetDigestKey() *[16]byte { return s.key }

func (seedSources) FindDigestSeed(context.Context, manifest.GroupID, schema.BlockID) (uint64, bool) {
	return recordedSeed, true
}

func TestTokenTakesSeedOfItsRecordUnlessTableHasOnlyPresentKey(t *testing.T) {
	key, lostKey := schema.DeriveDigestKey("present"), schema.DeriveDigestKey("lost")
	for name, c := range map[string]struct {
		clusterKey, tableKey *[16]byte
		expectedSeed         uint64
	}{
		"before finalization": {nil, nil, 0},
		"older table":         {key, nil, recordedSeed},
		"table of a lost key": {key, lostKey, recordedSeed},
		"table of the key":    {key, key, insertid.DeriveDigestSeed(key, "token")},
	} {
		sources := seedSources{key: c.clusterKey}
		insert := &Insert{
			ctx: t.Context(), service: &Service{config: Config{Shards: sources}, contents: contentid.NewService(contentid.Config{Catalog: sources})},
			table: &schema.Table{ShardCount: 1, Deduplication: schema.Deduplication{DigestKeyID: schema.ComputeDigestKeyID(c.tableKey)}},
			input: insertid.Input{Token: "token"},
		}
		if seed := insert.selectDigestSeed(); seed != c.expectedSeed {
			t.Errorf("%s: seed %d, expected %d", name, seed, c.expectedSeed)
		}
	}
}
