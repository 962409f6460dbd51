package contentid

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// hasUpgradeBarrier reports whether 7db1556 or 9e569eb has created table, and a client can still retry an insert of that release.
// Finalization is the operator's confirmation that none does. After 76083bc, that upgrade has required the same.
func (s *Service) hasUpgradeBarrier(table *schema.Table) bool {
	return s.config.MayHaveOlderInserts && s.config.FormatVersion.Get() < clusterformat.Version4 && s.config.Catalog.GetPassedFenceVersion(table.UUID) == 0
}

// checkUpgradeBarrier refuses an insert while a record of those releases is within the window. Such a record can miss a
// retry, and match a distinct insert.
func (s *Service) checkUpgradeBarrier(ctx context.Context, table *schema.Table) error {
	if !s.hasUpgradeBarrier(table) || s.checkFenceInShards(ctx, table) {
		return nil
	}
	return errcode.New(errcode.TableIsReadOnly, "table %s.%s cannot recognize the retry of an insert from before the upgrade, so it refuses inserts without "+
		"an insert_deduplication_token until its deduplication window has passed; once no client repeats such an insert, run `lodestone upgrade finalize`",
		table.Database, table.Name)
}
