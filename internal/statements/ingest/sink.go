package ingest

import (
	"cmp"
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// Sink takes the rows of an insert into a table that stores none.
type Sink interface {
	// Append takes a block with all columns of the table, and does not retain it.
	Append(block *column.Block) error
	GetIdentityKind() identity.Kind
	Commit(ctx context.Context) (Result, error)
	// Abort does nothing after Commit.
	Abort()
}

// GetIdentityKind returns what identifies the rows where they are stored. Input().Kind is always random for an insert with a sink.
func (i *Insert) GetIdentityKind() identity.Kind {
	if i.options.Sink != nil {
		return i.options.Sink.GetIdentityKind()
	}
	return i.input.Kind
}

// passToSink holds no CPU slot and no estimate, because the inserts of the sink wait for their own.
func (i *Insert) passToSink(block *column.Block) error {
	i.result.RowCount, i.result.SizeBytes = i.result.RowCount+uint64(block.RowCount), i.result.SizeBytes+uint64(block.SizeBytes())
	i.admission.releaseCPU()
	i.admission.dropEstimate()
	if err := i.options.Sink.Append(block); err != nil {
		return err
	}
	i.discardInput()
	return i.admission.updateMemory()
}

func (i *Insert) commitSink(ctx context.Context) (Result, error) {
	if i.admission != nil {
		i.admission.releaseCPU()
	}
	saved, err := i.options.Sink.Commit(ctx)
	if err != nil {
		return Result{}, err
	}
	i.result.Duplicate = saved.Duplicate
	return i.result, nil
}

// CheckToken returns shard.ErrTokenConflict if the token of a complete insert, with or without rows, is saved with other values.
// It writes nothing, so a sink can check all its inserts before it commits one.
func (i *Insert) CheckToken(ctx context.Context) error {
	if i.input.Kind != identity.Token {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, insertTimeout)
	defer cancel()
	request := i.makeRequest(i.hasher.MakeTokenIdentity())
	switch result, _ := request.LookUp(ctx, i.service.config.Shards); {
	case errcode.Is(result.Err, shard.VersionPassed):
		_, err := i.resolveAgain(ctx, result.Err) // The retry then has the current definition.
		return cmp.Or(err, i.createOutdatedError())
	case errors.Is(result.Err, shard.ErrTokenConflict) || errcode.IsRetryable(result.Err):
		i.recordOtherSeed(result.Err)
		return result.Err
	}
	return nil
}
