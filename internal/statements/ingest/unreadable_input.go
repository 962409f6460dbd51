package ingest

import (
	"context"
	"errors"
	"io"
	"net/http"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/replica/shard"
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
		i.input.deferredError = inputError
		return nil
	case errcode.IsRetryable(err):
		return err
	}
	return inputError
}

// mayRepeatEarlierInput reports whether a shard can remember an attempt from before a change of the columns.
func (i *Insert) mayRepeatEarlierInput() bool {
	if i.input.computeHash() == (schema.ContentHash{}) || !hasChangedColumns(i.table) {
		return false
	}
	i.admission.releaseCPU()
	ctx, cancel := context.WithTimeout(i.ctx, insertTimeout)
	defer cancel()
	if i.identityKind == tokenIdentity {
		_, result := i.service.findEarlierAttempt(ctx, i.listInputLookups(ctx))
		return !errors.Is(result.err, errBlockAbsent)
	}
	return i.mayRepeatRequest() || !i.service.checkFenceInShards(ctx, i.table, i.window)
}

func hasChangedColumns(table *schema.Table) bool {
	return table.Deduplication.FirstAddedColumnID != 0 || len(table.Deduplication.DroppedColumns) > 0
}

// listInputLookups returns the requests that find an attempt by its input alone.
func (i *Insert) listInputLookups(ctx context.Context) (lookups []*commitRequest) {
	inputHash := i.input.computeHash()
	computeInputKeys := func(token string) schema.InsertKeys { // The values are incomplete, so their digest must match none.
		return schema.InsertKeys{ValueDigest: computeDigest(token, nil), InputDigest: i.computeKeys(token, inputHash).InputDigest}
	}
	if token := i.getToken(); token != "" {
		blockID := insertidentity.MakeTokenID(token)
		lookups = append(lookups, i.makeCommitRequest(ctx, identity{
			blockID: blockID, routingID: blockID, contentHash: schema.ContentHash{}.JoinInputHash(inputHash), keys: computeInputKeys(token),
		}))
	}
	if i.identityKind != contentIdentity {
		return lookups
	}
	alias := identity{blockID: schema.MakeContentID(inputHash), keys: computeInputKeys("")}
	for _, scope := range i.listInputScopes() {
		scoped := identity{aliasID: alias.blockID, keys: alias.keys}.applyScope(scope)
		lookups = append(lookups, i.copyToShards(i.makeCommitRequest(ctx, identity{blockID: scoped.aliasID, window: i.window, keys: scoped.keys}))...)
	}
	if i.mayRepeatRequest() {
		lookups = append(lookups, i.copyToShards(i.makeCommitRequest(ctx, i.makeRequestLookup(alias, insertScope{})))...)
	}
	return lookups
}

// settleInputError returns the outcome of an insert with a deferred error. It writes nothing.
func (i *Insert) settleInputError(ctx context.Context) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, insertTimeout)
	defer cancel()
	i.admission.releaseCPU()
	switch _, result := i.service.findEarlierAttempt(ctx, i.listInputLookups(ctx)); {
	case result.err == nil:
		return Result{Duplicate: true}, nil
	case errcode.Is(result.err, shard.VersionPassed):
		return Result{}, i.createOutdatedError()
	case errcode.Get(result.err).IsRetryable():
		return Result{}, result.err
	}
	return Result{}, i.input.deferredError
}
