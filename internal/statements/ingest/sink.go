package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// An insert into a Null table is admitted, read and hashed like any other, but has a Sink in place of a shard. The sink feeds one derived insert
// for each view. This file has the source of those, and derived.go the inserts themselves.

// Sink takes the rows of an insert into a table that stores none.
type Sink interface {
	// Append takes a block with all columns of the table, and does not retain it.
	Append(block *column.Block) error
	Commit(ctx context.Context) (Result, error)
	// Abort does nothing after Commit.
	Abort()
}

// GetIdentityKind returns what identifies the rows where they are stored.
func (i *Insert) GetIdentityKind() identity.Kind { return i.input.Kind }

// passToSink holds no CPU slot, because the derived inserts wait for their own.
func (i *Insert) passToSink(block *column.Block) error {
	i.result.RowCount, i.result.SizeBytes = i.result.RowCount+uint64(block.RowCount), i.result.SizeBytes+uint64(block.SizeBytes())
	i.admission.releaseCPU()
	if err := i.options.Sink.Append(block); err != nil {
		return err
	}
	i.discardInput()
	return i.admission.updateMemory()
}

func (i *Insert) commitSink(ctx context.Context) (Result, error) {
	if err := i.admitOnce(0); err != nil {
		return Result{}, err
	}
	i.admission.releaseCPU()
	i.admission.estimateTimer.Stop()
	i.admission.dropEstimate()
	switch i.input.Kind {
	case identity.Stream:
		i.sourceIdentity = i.makeStreamIdentity()
	case identity.Token:
		i.sourceIdentity = i.hasher.MakeTokenIdentity().BindTokens(listTokens(i.listDerivedWithRows()))
	}
	saved, err := i.options.Sink.Commit(ctx)
	if i.admission.recordOutcome(outcome{err: err}); err != nil {
		return Result{}, err
	}
	i.result.Duplicate, i.result.IsQueued = saved.Duplicate, saved.IsQueued
	return i.result, nil
}

func (i *Insert) listDerivedWithRows() []*Insert {
	return slices.DeleteFunc(slices.Clone(i.derived), func(derived *Insert) bool { return !derived.HasRows() })
}

func listTokens(inserts []*Insert) []string {
	return column.MapSlice(inserts, func(insert *Insert) string { return insert.input.GetToken() })
}

func lookUpAll(inserts []*Insert, lookUp func(*Insert) error) []error {
	return wait.RunAll(len(inserts)+1, len(inserts), func(index int) error { return lookUp(inserts[index]) })
}

// CheckDerivedTokens returns, for each derived insert in the order of their Begin, why none may be committed: its target has the token
// with other values, or cannot tell now. It writes nothing. The Commit of the sink calls it.
func (i *Insert) CheckDerivedTokens(ctx context.Context) []error {
	if i.input.Kind != identity.Token || !i.HasRows() || len(i.derived) == 1 && i.derived[0].HasRows() { // That commit is the check.
		return make([]error, len(i.derived))
	}
	ctx, cancel := context.WithTimeout(ctx, insertTimeout)
	defer cancel()
	results := lookUpAll(i.derived, func(derived *Insert) error { return derived.lookUpToken(ctx, i.sourceIdentity) })
	// Equal bytes do not prove that the columns of today read the rows that the other views have saved.
	isIncomplete := slices.ContainsFunc(i.listDerivedWithRows(), func(derived *Insert) bool {
		return errors.Is(results[slices.Index(i.derived, derived)], insertid.ErrAbsent)
	})
	if isIncomplete && i.input.CanMisalignRetry() && slices.ContainsFunc(results, insertid.HasRows) {
		results = lookUpAll(i.derived, func(derived *Insert) error { return derived.lookUpToken(ctx, i.sourceIdentity.OmitInput()) })
	}
	return wait.RunAll(len(results)+1, len(results), func(index int) error {
		if err := results[index]; errors.Is(err, shard.ErrTokenConflict) || errcode.IsRetryable(err) {
			return err
		} else if !insertid.HasRows(err) {
			return nil
		}
		return i.derived[index].checkSiblingQueries(ctx, results)
	})
}

// findDerivedInput is findInput for an insert with a sink. Its rows are unknown, so it returns nil only if the views that have the
// token are exactly those for which the saved attempt had rows.
func (i *Insert) findDerivedInput(ctx context.Context) error {
	for inserts := i.derived; len(inserts) > 0; {
		sourceIdentity := i.input.MakeInputIdentity().BindTokens(listTokens(inserts))
		results := lookUpAll(inserts, func(derived *Insert) error {
			request := derived.makeRequest(derived.adoptIdentity(sourceIdentity))
			result, _ := request.LookUp(ctx, i.service.config.Shards)
			return result.Err
		})
		var found []*Insert
		for index, err := range results {
			if errcode.IsRetryable(err) || errcode.Is(err, shard.VersionPassed) {
				return err
			} else if !errors.Is(err, insertid.ErrAbsent) {
				found = append(found, inserts[index])
			}
		}
		if len(found) == len(inserts) {
			return errors.Join(results...)
		}
		inserts = found
	}
	return insertid.ErrAbsent
}

// explainSavedViews takes the deferred error of an insert with a sink, whose token some view has.
func explainSavedViews(inputError error) error {
	return fmt.Errorf("%w; some views have saved this token, so if this is a retry from before an ALTER, keep the token and list the columns of its rows", inputError)
}
