package ddl

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// This file has the catalog's steps of an archive, which schema.Rollup describes, and the statements that must wait for one.

// ArchiveAction is a step of the archive of all views of one source.
type ArchiveAction string

// The archive actions.
const (
	AddSeal       ArchiveAction = "seal"
	BeginArchive  ArchiveAction = "begin"
	FinishArchive ArchiveAction = "finish"
	RemoveSeal    ArchiveAction = "unseal"
)

// ArchiveStep is both a statement and its change, which is small because the catalog keeps it. Its plan is empty if it is not due.
type ArchiveStep struct {
	sql.Options `json:"-"`
	SourceUUID  string        `json:"source_uuid"`
	Action      ArchiveAction `json:"action"`
	// Version is the pending one for FinishArchive, and that of the seal for RemoveSeal.
	Version uint64 `json:"version,omitempty"`
	// SealedPartitionIDs, if not nil, makes BeginArchive or AddSeal replace the seal.
	SealedPartitionIDs []string `json:"sealed_partition_ids,omitempty"`
}

// AfterArchives is a statement for which archives have run.
type AfterArchives struct {
	sql.Statement
	// Versions has, by the UUID of a source, one of its versions from the time of the statement.
	Versions map[string]uint64
	// CheckedSeals has, by the UUID of a source, the version of a seal whose partitions have only archived inserts.
	CheckedSeals map[string]uint64
	// DrainedVersions has, by the UUID of a table, a version that each shard had logged before it delivered its insert queue.
	DrainedVersions map[string]uint64
}

// ArchiveNeededError refuses a statement that would lose or keep rows of views that are not archived.
type ArchiveNeededError struct {
	Source             *schema.Table
	SealedPartitionIDs []string
}

func (e *ArchiveNeededError) Error() string {
	return "the materialized views of " + GetName(e.Source).String() + " must first store their rows"
}

func (p *planner) planArchiveStep(step *ArchiveStep) error {
	table := p.state.FindTableByUUID(step.SourceUUID)
	if table == nil {
		return errcode.New(errcode.UnknownTable, "the source of the views has been dropped")
	}
	source := table.Definition
	for _, uuid := range ListRollupTables(source) {
		p.awaitTable(p.state.FindTableByUUID(uuid))
	}
	isDue := map[ArchiveAction]bool{
		BeginArchive: source.IsRollupSource() && source.GetPendingVersion() == 0, FinishArchive: source.GetPendingVersion() == step.Version,
		AddSeal: source.IsRollupSource() || source.HasInsertQueue(), RemoveSeal: source.Seal != nil && source.Seal.Version == step.Version,
	}
	if isDue[step.Action] {
		if err := checkSealSize(source, step.SealedPartitionIDs); err != nil {
			return err
		}
		p.change.Archive = step
		if source.IsRollupSource() {
			p.describeEffect("(%s the archive of the views of %s)", step.Action, GetName(source))
		} else {
			p.describeEffect("(%s the insert queue of %s)", step.Action, GetName(source))
		}
	}
	return nil
}

// checkSealSize refuses a seal with which the shards could not log the definition of source. The change of the step lacks that
// definition, so its own limit does not cover the sum.
func checkSealSize(source *schema.Table, partitionIDs []string) error {
	if partitionIDs == nil {
		return nil
	}
	sealed := *source
	sealed.Seal = &schema.Seal{Version: source.Version + 1, PartitionIDs: partitionIDs}
	if sizeBytes := len(encodeLoggedDefinition(&sealed)); sizeBytes > maximumChangeBytes {
		return errcode.New(errcode.BadArguments, "the definition of table %s would have %d bytes with the %d partitions of the statement, and the limit is %d; split the statement",
			GetName(source), sizeBytes, len(partitionIDs), maximumChangeBytes)
	}
	return nil
}

// ListRollupTables returns the UUIDs of source and of its targets.
func ListRollupTables(source *schema.Table) []string {
	uuids := []string{source.UUID}
	for _, rollup := range source.Rollups {
		if !slices.Contains(uuids, rollup.TargetUUID) {
			uuids = append(uuids, rollup.TargetUUID)
		}
	}
	return uuids
}

func (s *State) applyArchiveStep(step *ArchiveStep) {
	source := s.tablesByUUID[step.SourceUUID]
	sourceVersion := source.getLastUsedVersion() + 1
	for _, uuid := range ListRollupTables(source.Definition) {
		s.updateTable(uuid, func(table *Table) {
			definition := table.Definition
			definition.Version, definition.Rollups = table.getLastUsedVersion()+1, slices.Clone(definition.Rollups)
			for index := range definition.Rollups {
				switch rollup := &definition.Rollups[index]; {
				case rollup.SourceUUID != step.SourceUUID:
				case step.Action == BeginArchive:
					rollup.PendingVersion = sourceVersion
				case step.Action == FinishArchive && rollup.PendingVersion != 0:
					rollup.ArchivedVersion, rollup.PendingVersion, definition.RollupVersion = rollup.PendingVersion, 0, definition.Version
					rollup.MayBeFinished = false
				}
			}
			if uuid == step.SourceUUID && step.SealedPartitionIDs != nil {
				definition.Seal = &schema.Seal{Version: sourceVersion, PartitionIDs: step.SealedPartitionIDs}
			} else if uuid == step.SourceUUID && step.Action == RemoveSeal {
				definition.Seal = nil
			}
		})
	}
}

// describeViews returns what the groups of table need to know of the views that read it.
func describeViews(table *schema.Table) (views manifest.Views) {
	for _, rollup := range table.Rollups {
		if firstVersion := max(rollup.FirstVersion, 1); table.IsRollupSource() {
			if table.Restored != nil && firstVersion <= table.Restored.Version { // The view covers parts that precede its entry in the log.
				firstVersion = 1
			}
			views.FirstVersion = min(cmp.Or(views.FirstVersion, firstVersion), firstVersion)
			views.ArchiveVersion = max(views.ArchiveVersion, rollup.ArchivedVersion, rollup.PendingVersion)
		}
	}
	return views
}

// abandonArchives records in a target that the DDL from firstSkippedVersion to before its version can have had steps of archives.
func abandonArchives(table *schema.Table, firstSkippedVersion uint64) {
	if !table.IsRollupTarget() {
		return
	}
	table.AbandonedVersions = append(slices.Clip(table.AbandonedVersions), schema.InsertRange{Start: firstSkippedVersion, End: table.Version})
	table.Rollups = slices.Clone(table.Rollups)
	for index, rollup := range table.Rollups {
		table.Rollups[index].MayBeFinished = rollup.PendingVersion != 0
	}
}

// requireArchives returns an *ArchiveNeededError unless the views that the planned change affects have stored their rows.
//
// Invariant: no insert is unarchived at the entry that redefines its view. A query can have returned its derived rows, which would change.
// Only a seal of the whole source proves that, because inserts continue during an archive without one.
func (p *planner) requireArchives() error {
	flushedRollups, removedIDs := slices.Clone(p.redefinedRollups), map[string][]string{}
	for _, uuid := range slices.Sorted(maps.Keys(p.change.Operations)) {
		table := p.state.FindTableByUUID(uuid).Definition
		for _, operation := range p.change.Operations[uuid] {
			isRemoval := operation.Kind == manifest.DropPartition || operation.Kind == manifest.DetachPartition || operation.Kind == manifest.DeleteRows
			if isRemoval && table.IsRollupSource() {
				removedIDs[uuid] = append(removedIDs[uuid], operation.Partition)
			}
			for _, rollup := range table.Rollups { // POPULATE covers only the rows that were attached.
				if isRemoval && table.IsRollupTarget() || operation.Kind == manifest.AttachPartition && table.IsRollupSource() && rollup.ArchivedVersion == 0 {
					flushedRollups = append(flushedRollups, rollup)
				}
			}
		}
	}
	for _, rollup := range flushedRollups { // These come first, so that no seal waits for them.
		if version, hasRun := p.archivedVersions[rollup.SourceUUID]; !hasRun || rollup.ArchivedVersion <= version {
			return &ArchiveNeededError{Source: p.state.FindTableByUUID(rollup.SourceUUID).Definition}
		}
	}
	for _, rollup := range p.redefinedRollups {
		removedIDs[rollup.SourceUUID] = []string{""}
		for _, uuid := range []string{rollup.SourceUUID, rollup.TargetUUID} { // An earlier plan would derive rows from the inserts after the seal.
			if !slices.Contains(p.change.DroppedTables, uuid) {
				table := p.changeDefinition(uuid)
				table.RollupVersion = table.Version
			}
		}
	}
	for _, uuid := range slices.Sorted(maps.Keys(removedIDs)) {
		if err := p.consumeSeal(p.state.FindTableByUUID(uuid).Definition, removedIDs[uuid]); err != nil {
			return err
		}
	}
	return nil
}

// consumeSeal removes the seal of source, if it proves that all inserts of the partitions are archived.
func (p *planner) consumeSeal(source *schema.Table, partitionIDs []string) error {
	version, hasRun := p.archivedVersions[source.UUID]
	isOpen := func(id string) bool { return !source.Seal.Contains(id) }
	if !hasRun || slices.ContainsFunc(partitionIDs, isOpen) || source.Seal.Version <= version ||
		(!source.IsArchived(source.Seal.Version-1) || source.HasInsertQueue()) && p.checkedSeals[source.UUID] != source.Seal.Version {
		return &ArchiveNeededError{Source: source, SealedPartitionIDs: partitionIDs}
	}
	if !slices.Contains(p.change.DroppedTables, source.UUID) {
		p.changeDefinition(source.UUID).Seal = nil
	}
	return nil
}

// changeDefinition returns the definition of a stored table in the planned change, and adds that if it is absent.
func (p *planner) changeDefinition(uuid string) *schema.Table {
	if index := slices.IndexFunc(p.change.Tables, func(table *Table) bool { return table.Definition.UUID == uuid }); index >= 0 {
		return p.change.Tables[index].Definition
	}
	table := p.editTable(uuid)
	if operations := p.change.Operations[uuid]; operations != nil {
		table.Definition.Version = operations[len(operations)-1].Version
	}
	p.putTable(table)
	return table.Definition
}
