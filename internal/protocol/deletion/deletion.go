// Package deletion decides which deletes a file lacks, and which rows they remove. It performs no I/O.
//
// There is one rule. A delete removes the matching rows of the inserts with a lower table version, and each file has an *applied
// version*, up to which it lacks such rows already. Whatever reads the rows of a file, be it a scan, a merge, a salvage or the load of a
// backup, applies the later deletes first. If one of their conditions is no longer known, it does not read the file.
//
// Versions have no order across a fork of the catalog, so a forced generation *reissues* the unfinished deletes: files then need its
// version as their applied version.
//
// No log entry names a deleted row, and a part keeps its identity and its insert records. So the result is the same on every branch of
// a forked history, and a retry stays a duplicate. journal/row-deletes.md has the alternatives.
package deletion

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

var (
	// ErrCatalogBehind says that only a newer copy of the catalog lists the finished deletes.
	ErrCatalogBehind = errors.New("the catalog of this node lacks a finished delete")
	// ErrConditionErased says that a file precedes a finished delete whose condition no replica has kept.
	ErrConditionErased = errors.New("the file precedes a finished DELETE whose condition has been erased")
	// ErrConditionAbsent says that every node that was asked for the condition of an unfinished delete has answered without it.
	ErrConditionAbsent = errors.New("no other node has it")
	// ErrAbandoned says that a replica has removed rows from a file, for a delete that a forced generation has given up since.
	ErrAbandoned = errors.New("the file lacks the rows of a DELETE that `restore --abandon-ddl` has given up")
)

// CheckKept fails unless the table still has the delete at version, for a reader whose history has logged the forced generation
// loggedGenerationID. Replicas rewrite their files independently, so they would otherwise serve different rows. catalog can be nil.
func CheckKept(loggedGenerationID uint64, catalog *manifest.Table, version uint64) error {
	if catalog == nil || !slices.Contains(catalog.GenerationIDs, loggedGenerationID) {
		return ErrCatalogBehind
	}
	_, isKept := slices.BinarySearchFunc(catalog.Deletes, version, func(d schema.Delete, version uint64) int { return cmp.Compare(d.Version, version) })
	if !isKept && version <= catalog.Version { // The log can be ahead of catalog.
		return ErrAbandoned
	}
	return nil
}

// IsUnusable reports whether err says that no replica may serve a file.
func IsUnusable(err error) bool {
	return errors.Is(err, ErrConditionErased) || errors.Is(err, ErrAbandoned)
}

// ListUnapplied returns the deletes, up to the last of logged, that a file with appliedVersion lacks. catalog can be nil.
func ListUnapplied(logged schema.Deletes, catalog *manifest.Table, appliedVersion uint64) ([]schema.Delete, error) {
	candidates := logged.Pending
	if appliedVersion < logged.FinishedVersion {
		finishedCount := countFinished(logged, catalog)
		if finishedCount == 0 {
			return nil, ErrCatalogBehind
		}
		candidates = slices.Concat(catalog.Deletes[:finishedCount], logged.Pending) // The log can be ahead of catalog.
	}
	var unapplied []schema.Delete
	for _, d := range candidates {
		if appliedVersion < d.GetRequiredVersion() {
			unapplied = AppendDelete(unapplied, d)
		}
	}
	return unapplied, nil
}

// countFinished returns how many deletes of catalog logged has finished, or 0 if catalog lacks the last of them.
func countFinished(logged schema.Deletes, catalog *manifest.Table) int {
	if catalog == nil {
		return 0
	}
	count := sort.Search(len(catalog.Deletes), func(index int) bool { return catalog.Deletes[index].GetRequiredVersion() > logged.FinishedVersion })
	if count == 0 || catalog.Deletes[count-1].GetRequiredVersion() != logged.FinishedVersion {
		return 0
	}
	return count
}

// GetRecordedVersion returns what a replica records for CheckKept in a file from which it removes rows: the Version of the last delete
// of logged. Unlike its ReissuedVersion, that is the same in each generation that has the delete. catalog can be nil.
func GetRecordedVersion(logged schema.Deletes, catalog *manifest.Table) uint64 {
	if count := len(logged.Pending); count > 0 {
		return logged.Pending[count-1].Version
	}
	if count := countFinished(logged, catalog); count > 0 {
		return catalog.Deletes[count-1].Version
	}
	return logged.FinishedVersion
}

// Reissue returns deletes with version as the ReissuedVersion of those that state has not finished. It does not modify deletes.
func Reissue(deletes []schema.Delete, state schema.Deletes, version uint64) []schema.Delete {
	reissued := slices.Clone(deletes)
	for index, d := range reissued {
		if d.Version > state.FinishedVersion {
			reissued[index].ReissuedVersion = version
		}
	}
	return reissued
}

// Reopen returns deletes and state in which the delete at version and all later ones are unfinished. It modifies neither.
// A Reissue must follow.
func Reopen(deletes []schema.Delete, state schema.Deletes, version uint64) ([]schema.Delete, schema.Deletes) {
	first := slices.IndexFunc(deletes, func(d schema.Delete) bool { return d.Version == version })
	if first < 0 || version > state.FinishedVersion {
		return deletes, state
	}
	for first > 0 && deletes[first-1].GetRequiredVersion() >= deletes[first].Version { // No FinishedVersion separates those two.
		first--
	}
	deletes = slices.Clone(deletes)
	var reopened schema.Deletes
	if first > 0 {
		reopened.FinishedVersion = deletes[first-1].GetRequiredVersion()
	}
	for index := first; index < len(deletes) && deletes[index].Version <= state.FinishedVersion; index++ {
		deletes[index].IsReopened = true
		reopened.Pending = AppendDelete(reopened.Pending, deletes[index])
	}
	reopened.Pending = append(reopened.Pending, state.Pending...)
	return deletes, reopened
}

// HasAppliedInOwnHistory reports whether appliedVersion has reached the reissued delete d in a generation that had it. catalog can be nil.
func HasAppliedInOwnHistory(d schema.Delete, catalog *manifest.Table, appliedVersion uint64) bool {
	return d.Version <= appliedVersion && catalog != nil && catalog.Version >= d.ReissuedVersion && !catalog.IsForeignVersion(appliedVersion)
}

// CanOmitReissued reports whether a file with appliedVersion is read without d, whose condition has failed to load with loadError.
// A forced generation can have given up the end of d, after which the replicas erased that condition. That excuses no file for a reopened
// DELETE, which an abandoned generation is known to have lacked. catalog can be nil.
func CanOmitReissued(d schema.Delete, logged schema.Deletes, catalog *manifest.Table, appliedVersion uint64, loadError error) bool {
	hasFinishedBefore := d.Version > logged.FinishedVersion && (errors.Is(loadError, ErrConditionAbsent) || errors.Is(loadError, ErrConditionErased))
	return d.Version <= appliedVersion && hasFinishedBefore && (!d.IsReopened || d.Expiry != nil) || HasAppliedInOwnHistory(d, catalog, appliedVersion)
}

// AppendDelete returns deletes and added, without the expiries that added includes. It does not modify deletes.
func AppendDelete(deletes []schema.Delete, added schema.Delete) []schema.Delete {
	if added.Expiry == nil {
		return append(slices.Clip(deletes), added)
	}
	return append(slices.DeleteFunc(slices.Clone(deletes), func(d schema.Delete) bool {
		return d.Expiry != nil && d.Expiry.TTL == added.Expiry.TTL && d.Expiry.FunctionVersion == added.Expiry.FunctionVersion &&
			(added.Expiry.DetachVersions == nil || maps.Equal(added.Expiry.DetachVersions, d.Expiry.DetachVersions)) &&
			d.UnixTime <= added.UnixTime && GetEndVersion(d) <= GetEndVersion(added) && (added.PartitionID == "" || added.PartitionID == d.PartitionID)
	}), added)
}

// GetEndVersion returns the table version from which inserts keep their rows despite d.
func GetEndVersion(d schema.Delete) uint64 {
	if d.Expiry != nil && d.Expiry.EndVersion != 0 {
		return d.Expiry.EndVersion
	}
	return d.Version
}

// GetStartVersion returns the table version below which the inserts into a partition keep their rows despite d.
func GetStartVersion(d schema.Delete, partitionID string) uint64 {
	if d.Expiry == nil {
		return 0
	}
	return d.Expiry.DetachVersions.Get(manifest.TrimCopyPrefix(partitionID))
}

// AffectsPartition reports whether d can remove rows of a partition.
func AffectsPartition(d schema.Delete, partitionID string) bool {
	return manifest.CoversPartition(d.PartitionID, partitionID)
}

// IsConditionNeeded reports whether a replica keeps the condition of d. retainedVersion is the lowest applied version among
// its files that a salvage or a load can still return to the table.
func IsConditionNeeded(d schema.Delete, state schema.Deletes, retainedVersion uint64) bool {
	return d.GetRequiredVersion() > min(state.FinishedVersion, retainedVersion)
}
