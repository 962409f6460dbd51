package ingest

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/protocol/identity"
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
