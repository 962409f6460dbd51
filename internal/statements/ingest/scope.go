package ingest

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// The scope of an insert without a token holds what decides its defaults besides the input: the user, if a row takes a default
// that depends on it, and the values of layout.ListDerivedColumns. Inserts with different scopes have different block IDs and
// value digests, but select the same shard. Most inserts have the empty scope. Scopes enter stored hashes, so they must never change.
type insertScope struct{ user, derivedDefaults string }

func (s insertScope) isEmpty() bool { return s == insertScope{} }

func (i *Insert) formatUserScope() string { return fmt.Sprintf("user:%q", i.options.User) }

// computeScope covers the derived columns with an ID below endID, or all if that is 0.
func (i *Insert) computeScope(values *valueHasher, includesUser bool, endID schema.ColumnID) (scope insertScope) {
	if includesUser {
		scope.user = i.formatUserScope()
	}
	scope.derivedDefaults = string(values.summarizeDerivedDefaults(endID))
	return scope
}

// listScopes returns the scope of the insert, and then those that an attempt can have had before an ALTER.
func (i *Insert) listScopes(values *valueHasher, hasUserDefault bool) (scopes []insertScope) {
	endIDs := []schema.ColumnID{0}
	if values.derived != nil {
		endIDs = append(endIDs, values.listAddedColumns(values.derived)...)
	}
	for _, endID := range endIDs {
		for _, includesUser := range []bool{hasUserDefault, hasUserDefault || i.table.Deduplication.HasDroppedSessionDefault} {
			if scope := i.computeScope(values, includesUser, endID); !slices.Contains(scopes, scope) {
				scopes = append(scopes, scope)
			}
		}
	}
	return scopes
}

// listInputScopes is listScopes for an input that could not be read, whose defaults are unknown.
func (i *Insert) listInputScopes() []insertScope {
	if i.layout.ListUserColumns() == nil && !i.table.Deduplication.HasDroppedSessionDefault {
		return []insertScope{{}}
	}
	return []insertScope{{}, {user: i.formatUserScope()}}
}

// canChangeScope reports whether a retry that is read under the later definition table can have another scope, or other volatile defaults.
func (i *Insert) canChangeScope(table *schema.Table, tableLayout *layout.Layout) bool {
	if i.identityKind != contentIdentity || table.FenceVersion <= i.table.Version {
		return false
	}
	isListed := func(index int) bool { return i.options.Columns == nil && i.canSupply(table.Columns[index]) }
	isDropped := func(hasher columnHasher) bool { return table.FindColumnByID(hasher.id) == nil }
	if i.values.volatile != nil && slices.ContainsFunc(i.values.volatile.columns, isDropped) {
		return true
	}
	return !i.computeScope(i.values, i.hasUserDefault, 0).isEmpty() || tableLayout.ListDerivedColumns(isListed) != nil
}

// applyScope returns the identity that the same content has in scope.
func (content identity) applyScope(scope insertScope) identity {
	if scope.isEmpty() {
		return content
	}
	text := scope.user + scope.derivedDefaults
	content.contentHash, content.aliasID = hashInScope(text, content.contentHash), hashInScope(text, content.aliasID)
	// Attempts with other derived defaults share the ID of their FallbackToken, and the digest of their input confirms that match.
	content.keys.ValueDigest, content.keys.InputDigest = hashInScope(text, content.keys.ValueDigest), hashInScope(scope.user, content.keys.InputDigest)
	content.blockID = schema.MakeContentID(content.contentHash)
	return content
}

func hashInScope(scopeText string, hash [16]byte) [16]byte {
	if scopeText == "" || hash == [16]byte{} {
		return hash
	}
	return computeDigest(scopeText, hash[:])
}
