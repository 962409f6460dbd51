package ingest

import (
	"context"
	"errors"
	"io"
	"net/http"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// discardChunkBytes is how much unreadable input is charged to the admission at once.
const discardChunkBytes = 1 << 20

// DeferInputError returns inputError, unless the input can be that of an insert which other columns have read and saved.
// It then reads the rest of the input, and Commit returns either a duplicate or inputError.
func (i *Insert) DeferInputError(inputError error, rest io.Reader) error {
	if inputError == nil || errcode.Get(inputError).HTTPStatus() != http.StatusBadRequest || !i.mayRepeatEarlierInput() {
		return inputError
	}
	err := i.admission.acquireCPU()
	for err == nil {
		i.admission.DiscardPending()
		_, err = io.CopyN(io.Discard, rest, discardChunkBytes)
	}
	switch {
	case err == io.EOF: //nolint:errorlint // A wrapped one is a failure of the connection.
		i.deferredError = inputError
		return nil
	case errcode.IsRetryable(err):
		return err
	}
	return inputError
}

// mayRepeatEarlierInput reports whether a shard can remember an attempt from before a change of the columns.
func (i *Insert) mayRepeatEarlierInput() bool {
	if i.input.ComputeHash() == (schema.ContentHash{}) || !i.table.Deduplication.HasChangedColumns() {
		return false
	}
	i.admission.releaseCPU()
	ctx, cancel := context.WithTimeout(i.ctx, insertTimeout)
	defer cancel()
	if i.content != nil {
		return i.content.MayRepeatEarlierInput(ctx)
	}
	return !errors.Is(i.findInput(ctx), insertid.ErrAbsent)
}

// findInput looks for an attempt by its input alone.
func (i *Insert) findInput(ctx context.Context) error {
	if i.content != nil {
		return i.content.FindInput(ctx)
	}
	if i.options.Sink != nil {
		return i.findDerivedInput(ctx)
	}
	request := i.makeRequest(i.input.MakeInputIdentity())
	result, _ := request.LookUp(ctx, i.service.config.Shards)
	return result.Err
}

// settleInputError returns the outcome of an insert with a deferred error. It writes nothing.
func (i *Insert) settleInputError(ctx context.Context) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, insertTimeout)
	defer cancel()
	i.admission.releaseCPU()
	switch err := i.findInput(ctx); {
	case err == nil:
		return Result{Duplicate: true}, nil
	case errcode.Is(err, shard.VersionPassed):
		return Result{}, i.createOutdatedError()
	case errcode.Get(err).IsRetryable():
		i.recordOtherSeed(err)
		return Result{}, err
	case len(i.derived) > 1 && !errors.Is(err, insertid.ErrAbsent):
		return Result{}, explainSavedViews(i.deferredError)
	}
	return Result{}, i.deferredError
}
