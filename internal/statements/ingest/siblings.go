package ingest

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// The siblings of a derived insert are those with its source and its target, itself included. Their queries divide the rows among them.
// A dropped view that no other has replaced stays a sibling, without rows.
// Invariant: the saved siblings of one token all have rows of one such division. Otherwise the target would double or lack a row.

var errChangedSiblings = errcode.New(errcode.IncorrectData, "an earlier attempt with this token was saved, and the views that write to the same target "+
	"have changed since, so a retry could double or omit rows; nothing was stored; check the target, and send only the absent rows with a new token")

func (i *Insert) hasTargetOf(other *Insert) bool { return i.targetUUID == other.targetUUID }

func (i *Insert) hasSiblingWithRows() bool {
	return slices.ContainsFunc(i.options.Source.derived, func(other *Insert) bool { return other != i && i.hasTargetOf(other) && other.HasRows() })
}

// hashSiblingQueries returns zero if i has no other sibling.
func (i *Insert) hashSiblingQueries() schema.ContentHash {
	siblings := slices.DeleteFunc(slices.Clone(i.options.Source.derived), func(other *Insert) bool { return !i.hasTargetOf(other) })
	if len(siblings) == 1 {
		return schema.ContentHash{}
	}
	return insertid.HashQueries(column.MapSlice(siblings, func(sibling *Insert) [2]string {
		return [2]string{sibling.input.GetToken(), sibling.options.ViewQuery}
	}))
}

// checkSiblingQueries returns errChangedSiblings, a retryable error or nil for a derived insert whose target has its token.
// results has the outcome of lookUpToken for each derived insert of the source.
func (i *Insert) checkSiblingQueries(ctx context.Context, results []error) error {
	source, hasUnsavedSibling, writesRows := i.options.Source, false, false
	for index, other := range source.derived {
		if other != i && i.hasTargetOf(other) && (errors.Is(results[index], insertid.ErrAbsent) || errors.Is(results[index], insertid.ErrPartial)) {
			hasUnsavedSibling, writesRows = true, writesRows || other.HasRows()
		}
	}
	if !hasUnsavedSibling {
		return nil
	}
	err := i.lookUpToken(ctx, source.sourceIdentity.RequireSameQueries())
	if errors.Is(err, shard.ErrTokenConflict) && !writesRows { // Nothing is absent if the unsaved siblings had no rows then either.
		err = i.lookUpToken(ctx, source.sourceIdentity.RequireSameTokens())
	}
	switch {
	case errors.Is(err, shard.ErrTokenConflict):
		return errChangedSiblings
	case errcode.IsRetryable(err):
		return err
	}
	return nil
}
