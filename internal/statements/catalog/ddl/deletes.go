package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// maximumPendingDeletes bounds the definition of a table, and the conditions that a scan evaluates.
const maximumPendingDeletes = 1000

// DeleteRows is a statement that begins a delete. The nodes have the condition of a DELETE before it is planned.
type DeleteRows struct {
	sql.Options
	Table sql.TableName
	// Definition is the table for which the condition was resolved.
	Definition *schema.Table
	// Delete lacks its Version.
	Delete schema.Delete
}

// FinishDeletes is a statement that records that every replica has applied the deletes up to Version to its files.
type FinishDeletes struct {
	sql.Options
	TableUUID string
	Version   uint64
}

// DeleteChange is the change of DeleteRows or of FinishDeletes. Its size does not depend on the condition.
type DeleteChange struct {
	TableUUID       string         `json:"table_uuid"`
	Version         uint64         `json:"version"` // Of the table after the change.
	Added           *schema.Delete `json:"added,omitempty"`
	FinishedVersion uint64         `json:"finished_version,omitempty"`
}

func (t *Table) applyDeleteChange(change *DeleteChange) {
	state := &t.Definition.Deletes
	t.Definition.Version = max(t.Definition.Version, change.Version)
	if change.Added != nil {
		t.Deletes, state.Pending = append(t.Deletes, *change.Added), deletion.AppendDelete(state.Pending, *change.Added)
		return
	}
	state.FinishedVersion = change.FinishedVersion
	state.Pending = slices.DeleteFunc(slices.Clone(state.Pending), func(d schema.Delete) bool { return d.Version <= change.FinishedVersion })
	if len(state.Pending) == 0 {
		state.Pending = nil
	}
}

// HasOnlyDeleteProgressSince reports whether a delete has ended or an expiry has begun since earlier, a definition of t, and nothing else
// has changed the table. Both happen without a statement of a client.
func (t *Table) HasOnlyDeleteProgressSince(earlier *schema.Table) bool {
	current := *t.Definition
	hasProgress := current.Deletes.FinishedVersion > earlier.Deletes.FinishedVersion || current.Deletes.GetLastVersion() > earlier.Deletes.GetLastVersion()
	isLater := func(operation manifest.PartitionOperation) bool { return operation.Version > earlier.Version } // A DELETE has an operation.
	current.Version, current.Deletes = earlier.Version, earlier.Deletes
	return hasProgress && t.OperationsAfter <= earlier.Version && !slices.ContainsFunc(t.Operations, isLater) && reflect.DeepEqual(&current, earlier)
}

// reissueDeletes follows the jump of the table's version in a forced generation. reopenedVersion is from Change.ReopenedDeletes, or 0.
func (t *Table) reissueDeletes(reopenedVersion uint64) {
	state := &t.Definition.Deletes
	if t.Deletes, *state = deletion.Reopen(t.Deletes, *state, reopenedVersion); state.Pending != nil {
		t.Deletes, state.Pending = deletion.Reissue(t.Deletes, *state, t.Definition.Version), deletion.Reissue(state.Pending, *state, t.Definition.Version)
	}
}

// ListDeletesToRepeat describes the DELETE statements of s that files can skip if they were merged under abandoned, a forced generation
// that s replaces: those that abandoned lacks, and whose condition the next forced generation may be unable to apply.
// reopenedVersions is the Change.ReopenedDeletes of that generation.
func (s *State) ListDeletesToRepeat(abandoned *State, formatVersion clusterformat.Version) (descriptions []string, reopenedVersions map[string]uint64) {
	reopenedVersions = map[string]uint64{}
	for _, table := range s.ListTables() {
		if other := abandoned.FindTableByUUID(table.Definition.UUID); other != nil {
			descriptions = append(descriptions, table.listLackedDeletes(func(d schema.Delete) bool { return containsDelete(other.Deletes, d) }, formatVersion, reopenedVersions)...)
		}
	}
	return descriptions, reopenedVersions
}

// ListDeletesMissingFrom is ListDeletesToRepeat for t alone, if only logged, the state in the log of a group, is left of the abandoned generation.
// That tells which deletes the generation had, unless it has finished one of its own.
func (t *Table) ListDeletesMissingFrom(logged schema.Deletes, formatVersion clusterformat.Version) (descriptions []string, reopenedVersions map[string]uint64) {
	reopenedVersions = map[string]uint64{}
	lastIndex := slices.IndexFunc(t.Deletes, func(d schema.Delete) bool {
		return logged.FinishedVersion == d.Version || logged.FinishedVersion == d.GetRequiredVersion()
	})
	if lastIndex < 0 && logged.FinishedVersion != 0 {
		return []string{fmt.Sprintf("(merges that can lack DELETE statements of %s; repeat those that an earlier --abandon-ddl has given up)", GetName(t.Definition))}, nil
	}
	return t.listLackedDeletes(func(d schema.Delete) bool {
		return d.Version <= logged.FinishedVersion || containsDelete(logged.Pending, d)
	}, formatVersion, reopenedVersions), reopenedVersions
}

func containsDelete(deletes []schema.Delete, d schema.Delete) bool {
	return slices.ContainsFunc(deletes, func(known schema.Delete) bool {
		return known.Version == d.Version && known.ConditionID == d.ConditionID
	})
}

// listLackedDeletes describes the deletes of t for which isKnown is false, and adds the first one that has to be reopened to reopenedVersions.
func (t *Table) listLackedDeletes(isKnown func(schema.Delete) bool, formatVersion clusterformat.Version, reopenedVersions map[string]uint64) (descriptions []string) {
	// Each reopened delete enlarges the definition. One of the last suffices to keep a file from being served, unless they name other partitions.
	uuid, firstReopenedIndex := t.Definition.UUID, len(t.Deletes)-len(t.Definition.Deletes.Pending)-maximumPendingDeletes
	for index, d := range t.Deletes {
		if d.Expiry != nil || isKnown(d) {
			continue
		}
		name := fmt.Sprintf("the DELETE FROM %s with mutation_id %010d", GetName(t.Definition), d.Version)
		if formatVersion < clusterformat.Version5 || index < firstReopenedIndex && t.Definition.Deletes.HasEnded(d) {
			descriptions = append(descriptions, fmt.Sprintf("(merges without %s, whose rows can stay; repeat that DELETE)", name))
		} else if t.Definition.Deletes.HasEnded(d) {
			descriptions = append(descriptions, fmt.Sprintf("(merges without %s, whose parts go to salvage; after their replay, repeat that DELETE)", name))
			reopenedVersions[uuid] = cmp.Or(reopenedVersions[uuid], d.Version)
		}
	}
	return descriptions
}

// ResolveDeleteTarget returns the table from which action removes rows, if it names the qualified name.
func (s *State) ResolveDeleteTarget(action string, name sql.TableName) (*schema.Table, error) {
	stored, err := s.Resolve(name)
	if err := cmp.Or((&planner{state: s}).refuseViewChange(action, name), err); err != nil {
		return nil, err
	}
	if GetName(stored) != name {
		return nil, newDistributedError(action, stored)
	}
	return stored, nil
}

// CheckDelete returns the error with which Plan would refuse statement, so that the nodes need not store its condition first.
func (s *State) CheckDelete(statement *DeleteRows) error {
	_, err := Plan(s, Request{Statement: statement})
	if _, needsArchive := errors.AsType[*ArchiveNeededError](err); needsArchive {
		return nil
	}
	return err
}

func (p *planner) deleteRows(statement *DeleteRows) error {
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "DELETE"); err != nil {
		return err
	}
	stored, err := p.state.ResolveDeleteTarget("DELETE", Qualify(statement.Table, p.Database))
	if err != nil {
		return err
	}
	added := statement.Delete
	if stored.UUID != statement.Definition.UUID || stored.FenceVersion > statement.Definition.Version {
		return errcode.New(errcode.MetadataMismatch, "the columns or names of table %s changed while the DELETE started, and nothing was deleted; retry it", GetName(stored))
	}
	if err := cmp.Or(checkPendingDeletes(stored), checkDeleteColumns(stored, added.ColumnIDs)); err != nil {
		return err
	}
	table := p.editTable(stored.UUID)
	added.Version = table.getLastUsedVersion() + 1
	if err := checkDefinitionSize(stored, added); err != nil {
		return err
	}
	p.change.Operations[stored.UUID] = []manifest.PartitionOperation{{Version: added.Version, Kind: manifest.DeleteRows, Partition: added.PartitionID}}
	p.change.Delete = &DeleteChange{TableUUID: stored.UUID, Version: added.Version, Added: &added}
	p.describeEffect("DELETE FROM %s", GetName(stored))
	return nil
}

func checkPendingDeletes(table *schema.Table) error {
	if len(table.Deletes.Pending) < maximumPendingDeletes {
		return nil
	}
	return errcode.New(errcode.TooManyParts, "table %s has %d unfinished deletes, which is the limit; system.mutations says what they wait for",
		GetName(table), len(table.Deletes.Pending))
}

// checkDeleteColumns refuses a condition on a column whose stored values are not those that a query sees.
func checkDeleteColumns(table *schema.Table, columnIDs []schema.ColumnID) error {
	for _, id := range columnIDs {
		if c := table.FindColumnByID(id); table.IsCollapsing() && !slices.Contains(table.SortKey, id) {
			return errcode.New(errcode.NotImplemented, "a DELETE from a %s can read only the columns of ORDER BY, and not %q, because rows are combined when they are read",
				table.GetEngineFamily(), c.Name)
		}
	}
	return nil
}

func (p *planner) finishDeletes(statement *FinishDeletes) {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil || statement.Version <= table.Definition.Deletes.FinishedVersion ||
		!slices.ContainsFunc(table.Deletes, func(d schema.Delete) bool { return d.GetRequiredVersion() == statement.Version }) {
		return
	}
	p.awaitTable(table)
	p.change.Delete = &DeleteChange{TableUUID: statement.TableUUID, Version: table.getLastUsedVersion() + 1, FinishedVersion: statement.Version}
	p.describeEffect("(the deleted rows of %s have left the disks)", GetName(table.Definition))
}

// isReadByPendingDelete reports whether the condition of an unfinished delete reads a column.
func isReadByPendingDelete(table *schema.Table, id schema.ColumnID) bool {
	return slices.ContainsFunc(table.Deletes.Pending, func(d schema.Delete) bool { return slices.Contains(d.ColumnIDs, id) })
}
