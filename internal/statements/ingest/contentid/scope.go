package contentid

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// The scope of an insert without a token holds what decides its defaults besides the input: the user, if a row takes a default
// that depends on it, and the values of layout.ListDerivedColumns. Inserts with different scopes have different block IDs and
// value digests, but select the same shard. Most inserts have the empty scope. Scopes enter stored hashes, so they must never change.
type insertScope struct{ user, derivedDefaults string }

func (s insertScope) isEmpty() bool { return s == insertScope{} }

func (c *Identifier) formatUserScope() string { return fmt.Sprintf("user:%q", c.options.User) }

// computeScope covers the derived columns with an ID below endID, or all if that is 0.
func (c *Identifier) computeScope(defaults *defaultsHasher, includesUser bool, endID schema.ColumnID) (scope insertScope) {
	if includesUser {
		scope.user = c.formatUserScope()
	}
	scope.derivedDefaults = string(defaults.summarizeDerived(endID))
	return scope
}

// listScopes returns the scope of the insert, and then those that an attempt can have had before an ALTER.
func (c *Identifier) listScopes(defaults *defaultsHasher) (scopes []insertScope) {
	endIDs := []schema.ColumnID{0}
	if defaults.derived != nil {
		endIDs = append(endIDs, insertid.ListAddedColumns(&c.input.Table.Deduplication, defaults.derived)...)
	}
	for _, endID := range endIDs {
		for _, includesUser := range []bool{defaults.hasUserDefault, defaults.hasUserDefault || c.input.Table.Deduplication.HasDroppedSessionDefault} {
			if scope := c.computeScope(defaults, includesUser, endID); !slices.Contains(scopes, scope) {
				scopes = append(scopes, scope)
			}
		}
	}
	return scopes
}

// listInputScopes is listScopes for an input that could not be read, whose defaults are unknown.
func (c *Identifier) listInputScopes() []insertScope {
	if c.options.Layout.ListUserColumns() == nil && !c.input.Table.Deduplication.HasDroppedSessionDefault {
		return []insertScope{{}}
	}
	return []insertScope{{}, {user: c.formatUserScope()}}
}

// CanChangeScope reports whether a retry that is read under the later definition table can have another scope, or other volatile defaults.
func (c *Identifier) CanChangeScope(table *schema.Table, tableLayout *layout.Layout) bool {
	if table.FenceVersion <= c.input.Table.Version {
		return false
	}
	isListed := func(index int) bool { return c.input.Columns == nil && c.input.CanSupply(table.Columns[index]) }
	isDropped := func(id schema.ColumnID) bool { return table.FindColumnByID(id) == nil }
	if c.defaults.volatile != nil && slices.ContainsFunc(c.defaults.volatile.ListColumnIDs(), isDropped) {
		return true
	}
	return !c.computeScope(&c.defaults, c.defaults.hasUserDefault, 0).isEmpty() || tableLayout.ListDerivedColumns(isListed) != nil
}

// apply returns the identity that the same content has in s.
func (s insertScope) apply(content insertid.Identity) insertid.Identity {
	if s.isEmpty() {
		return content
	}
	text := s.user + s.derivedDefaults
	content.ContentHash, content.AliasID = hashInScope(text, content.ContentHash), hashInScope(text, content.AliasID)
	// Attempts with other derived defaults share the ID of their FallbackToken, and the digest of their input confirms that match.
	content.Keys.ValueDigest, content.Keys.InputDigest = hashInScope(text, content.Keys.ValueDigest), hashInScope(s.user, content.Keys.InputDigest)
	content.BlockID = schema.MakeContentID(content.ContentHash)
	return content
}

func hashInScope(scopeText string, hash [16]byte) [16]byte {
	if scopeText == "" || hash == [16]byte{} {
		return hash
	}
	return insertid.ComputeDigest(scopeText, hash[:])
}
