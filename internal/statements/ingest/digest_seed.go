package ingest

import (
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// selectDigestSeed returns the schema.InsertKeys.DigestSeed of an insert with a token.
//
// Digests are comparable only under one seed, and the input cannot be read twice. A token with a record therefore takes the
// seed of that record: 0 if it is from before finalization, or that of a key which the catalog has lost. If the record
// is missed, the attempt gets shard.ErrOtherSeed.
func (i *Insert) selectDigestSeed() uint64 {
	clusterKey := i.service.contents.GetDigestKey()
	if clusterKey == nil || i.options.IsUnordered || i.service.config.FormatVersion.Get() < clusterformat.Version4 {
		return 0
	}
	token := i.input.GetToken()
	var derivedSeed uint64 // Deduplication by content can look for an insert_fallback_token, and has no seed.
	if i.input.Token != "" {
		derivedSeed = insertid.DeriveDigestSeed(clusterKey, token)
	}
	_, hasMixedSeeds := i.service.mixedSeedTables.Load(i.table.UUID)
	if !hasMixedSeeds && i.table.Deduplication.DigestKeyID == schema.ComputeDigestKeyID(clusterKey) {
		return derivedSeed
	}
	blockID := identity.MakeTokenID(token)
	request := i.makeRequest(insertid.Identity{RoutingID: blockID, IsToken: true})
	for _, request.Shard = range append(request.FormerShards, request.Shard) {
		if seed, hasRecord := i.service.config.Shards.FindDigestSeed(i.ctx, request.GetGroup(), blockID); hasRecord {
			return seed
		}
	}
	return derivedSeed
}

// recordOtherSeed makes the later inserts into the table look up their seeds, if err says that this one has missed a record.
func (i *Insert) recordOtherSeed(err error) {
	if errors.Is(err, shard.ErrOtherSeed) {
		i.service.mixedSeedTables.Store(i.table.UUID, true)
	}
}
