package ingest

import (
	"cmp"
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// A derived insert has the rows that one view makes of an insert into a Null table, its source. It has its own token or stream, and
// otherwise the identity and the admission of that source. So a retry is what the client has repeated, whatever the view makes of it.
//
// Cluster format version 4 identified it by an unordered hash of its own rows. Any table can have such records, also from a backup.
// The insert computes that hash only when it needs it, and has no hasher until then.

// beginDerived completes Begin for an insert with Options.Source.
func (i *Insert) beginDerived() {
	source := i.options.Source
	source.derived, i.targetUUID = append(source.derived, i), i.table.UUID
	if i.input.Kind != identity.Random {
		i.derivedAssignment = insertid.NewDerivedAssignment(&i.input, &source.input)
	}
}

// hashDerivedRows gives a derived insert its hasher, which also takes all later rows. It must precede any removal of rows from memory.
func (i *Insert) hashDerivedRows() (err error) {
	if i.derivedAssignment == nil || i.hasher != nil {
		return nil
	}
	i.hasher = insertid.NewHasher(&i.input, nil)
	defer func() {
		if err != nil { // A hash of only some rows must identify nothing.
			i.hasher.Release()
			i.hasher, i.assignment = nil, insertid.Assignment{}
		}
	}()
	for _, partition := range i.partitions {
		for _, block := range partition.blocks {
			supplied := insertid.SuppliedColumns{Vectors: make([]column.Vector, len(block.Vectors))}
			for _, index := range i.input.ColumnIndexes {
				supplied.Vectors[index] = block.Vectors[index]
			}
			if err := i.admission.acquireCPU(); err != nil {
				return err
			}
			if err := i.hashBatch(&format.Batch{Block: block}, supplied, block, []layout.Partition{{ID: partition.id}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// adoptIdentity returns sourceIdentity under the token or the stream of the derived insert.
func (i *Insert) adoptIdentity(sourceIdentity insertid.Identity) insertid.Identity {
	if sourceIdentity.IsDerived = true; i.input.Kind == identity.Stream {
		return i.bindStream(sourceIdentity)
	}
	sourceIdentity.BlockID = identity.MakeTokenID(i.input.GetToken())
	sourceIdentity.RoutingID = sourceIdentity.BlockID
	return sourceIdentity.BindQueries(i.hashSiblingQueries())
}

// tryDerivedIdentities calls attempt with the identities of a derived insert, which have one block ID. The first without a conflict decides.
func (i *Insert) tryDerivedIdentities(sourceIdentity insertid.Identity, attempt func(insertid.Identity) outcome) outcome {
	first := func() outcome { return attempt(i.adoptIdentity(sourceIdentity)) }
	second := func() outcome {
		err := i.hashDerivedRows()
		switch i.admission.releaseCPU(); {
		case err != nil:
			return outcome{err: err}
		case i.input.Kind == identity.Stream:
			return attempt(i.makeStreamIdentity())
		}
		return attempt(i.hasher.MakeTokenIdentity())
	}
	if i.service.config.FormatVersion.Get() < clusterformat.Version5 { // A node of the previous release must recognize what this one writes.
		first, second = second, first
	}
	// The forward of a batch returns only the code of its conflict.
	if result := first(); !errors.Is(result.err, shard.ErrTokenConflict) && (i.input.Kind != identity.Stream || !errcode.Is(result.err, stream.ConflictCode)) {
		return result
	}
	return second()
}

func (i *Insert) saveDerived(ctx context.Context) outcome {
	return i.tryDerivedIdentities(i.options.Source.sourceIdentity, func(candidate insertid.Identity) outcome {
		if i.input.Kind == identity.Stream {
			return i.saveStreamBatch(ctx, candidate)
		}
		return i.saveIdentity(ctx, candidate)
	})
}

// lookUpToken returns the outcome of insertid.Request.LookUp for a complete derived insert, with or without rows.
func (i *Insert) lookUpToken(ctx context.Context, sourceIdentity insertid.Identity) error {
	if err := i.admitOnce(0); err != nil {
		return err
	}
	err := i.tryDerivedIdentities(sourceIdentity, func(candidate insertid.Identity) outcome {
		request := i.makeRequest(candidate)
		if i.hasSiblingWithRows() { // Those can be the rows that this view has saved, and no delivery of a queued insert would find them.
			result, _ := request.LookUp(ctx, i.service.config.Shards)
			return outcome{err: result.Err}
		}
		return outcome{err: i.lookUpOrBypass(ctx, request)}
	}).err
	if errcode.Is(err, shard.VersionPassed) {
		_, err := i.resolveAgain(ctx, err) // The retry then has the current definition.
		return cmp.Or(err, i.createOutdatedError())
	}
	return err
}
