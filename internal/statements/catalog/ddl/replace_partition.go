package ddl

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// This file plans the two entries of REPLACE PARTITION, which schema.Replacements describes.

// maximumPendingReplacements bounds the definition of a table.
const maximumPendingReplacements = 100

// BeginReplacement is a statement that adds a pending replacement.
type BeginReplacement struct {
	sql.Options
	Table, Source sql.TableName
	Partition     sql.Partition
	ID            string
	EndUnixTime   int64
}

// EndReplacement is a statement that finishes or cancels a pending replacement. Canceling an absent one changes nothing.
type EndReplacement struct {
	sql.Options
	TableUUID, ID string
	IsCanceled    bool
}

func (t *Table) getGenerationID() uint64 {
	return (&manifest.Table{GenerationIDs: t.GenerationIDs}).GetGenerationID()
}

func (p *planner) beginReplacement(statement *BeginReplacement) error {
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, string(sql.ReplacePartition)); err != nil {
		return err
	}
	target, err := p.state.ResolveDeleteTarget(string(sql.ReplacePartition), Qualify(statement.Table, p.Database))
	source, sourceError := p.state.ResolveDeleteTarget(string(sql.ReplacePartition), Qualify(statement.Source, p.Database))
	if err := cmp.Or(err, sourceError); err != nil {
		return err
	}
	partitionID, err := GetPartitionID(target, statement.Partition)
	switch {
	case err != nil:
		return err
	case partitionID == "" || partitionID != manifest.GetTargetPartition(partitionID) || partitionID == manifest.RejectedPartitions:
		return errcode.New(errcode.NotImplemented, "REPLACE PARTITION %s is not supported; name one partition", cmp.Or(partitionID, "ALL"))
	case len(target.Replacements.Pending) >= maximumPendingReplacements:
		return errcode.New(errcode.TooManySimultaneousQueries, "table %s has %d unfinished replacements, which is the limit", GetName(target), maximumPendingReplacements)
	}
	if err := checkReplacementSource(target, source); err != nil {
		return err
	}
	table := p.changeTable(target.UUID)
	table.Definition.Replacements.Pending = append(slices.Clip(target.Replacements.Pending), schema.PendingReplacement{
		ID: statement.ID, Version: table.Definition.Version, PartitionID: partitionID, SourceUUID: source.UUID, SourceVersion: source.Version,
		GenerationID: table.getGenerationID(), SourceGenerationID: p.state.FindTableByUUID(source.UUID).getGenerationID(), EndUnixTime: statement.EndUnixTime,
	})
	p.describeEffect("(the copy for ALTER TABLE %s REPLACE PARTITION ID '%s' has begun)", GetName(target), partitionID)
	return nil
}

func checkReplacementSource(target, source *schema.Table) error {
	sourceColumns := ListVisibleColumns(source)
	isAbsent := func(c schema.Column) bool {
		return target.FindColumn(c.Name) == nil || !target.FindColumn(c.Name).Type.Equal(c.Type)
	}
	switch {
	case len(sourceColumns) != len(ListVisibleColumns(target)) || slices.ContainsFunc(sourceColumns, isAbsent):
		return errcode.New(errcode.IncompatibleColumns, "the tables %s and %s have different structure", GetName(target), GetName(source))
	case !slices.Equal(ListSortKey(target), ListSortKey(source)) || !slices.Equal(target.PartitionBy, source.PartitionBy):
		return errcode.New(errcode.BadArguments, "the tables %s and %s differ in ORDER BY or PARTITION BY", GetName(target), GetName(source))
	case !showsSameRows(source, target):
		return errcode.New(errcode.NotImplemented, "table %s would get the rows of %s before its engine %s has combined them; "+
			"copy them with INSERT ... SELECT into a table with the engine of %[1]s, and replace from that", GetName(target), GetName(source), source.GetEngineFamily())
	case source.ShardCount > target.ShardCount:
		return errcode.New(errcode.BadArguments, "table %s has %d shards, and the source has %d; run ALTER TABLE %[1]s ADD SHARDS", GetName(target), target.ShardCount, source.ShardCount)
	case target.Rollups != nil || source.IsRollupTarget():
		return errcode.New(errcode.NotImplemented, "REPLACE PARTITION is not supported for the source or the target of the materialized view %s, "+
			"whose rows follow from the inserts of its source", slices.Concat(target.Rollups, source.Rollups)[0].ViewName)
	}
	return nil
}

// CanCancelReplacement reports whether pending is known not to have been finished. Otherwise its copy can be the only rows of a shard.
func (t *Table) CanCancelReplacement(pending schema.PendingReplacement) bool {
	return pending.GenerationID == t.getGenerationID()
}

func (p *planner) endReplacement(statement *EndReplacement) error {
	var pending *schema.PendingReplacement
	previous := p.state.FindTableByUUID(statement.TableUUID)
	if previous != nil {
		pending = previous.Definition.Replacements.FindPending(statement.ID)
	}
	if pending == nil || !previous.CanCancelReplacement(*pending) {
		return ignoreIf(statement.IsCanceled, newInterruptedReplacementError())
	}
	copyID := manifest.MakeCopyPartition(pending.Version, pending.PartitionID)
	drop := manifest.PartitionOperation{Kind: manifest.DropPartition, Partition: copyID}
	if !statement.IsCanceled {
		source := p.state.FindTableByUUID(pending.SourceUUID)
		if source == nil || source.getGenerationID() != pending.SourceGenerationID ||
			source.hasChangedRows(pending.PartitionID, pending.SourceVersion) || previous.hasChangedRows(copyID, pending.Version) {
			return newInterruptedReplacementError()
		}
		if err := checkReplacementSource(previous.Definition, source.Definition); err != nil {
			return err
		}
		drop.Partition, drop.SparedPartition = pending.PartitionID, copyID
	}
	definition := p.fenceTable(statement.TableUUID).Definition
	replacements := &definition.Replacements
	// The drop also removes the other copies of the partition.
	replacements.Pending = slices.DeleteFunc(slices.Clone(replacements.Pending), func(other schema.PendingReplacement) bool {
		return other.ID == pending.ID || !statement.IsCanceled && other.PartitionID == pending.PartitionID
	})
	if len(replacements.Pending) == 0 {
		replacements.Pending = nil
	}
	p.dropCopies(definition, previous.listDetachedCopies(definition, []manifest.PartitionOperation{drop}), drop)
	if statement.IsCanceled {
		p.describeEffect("(ALTER TABLE %s REPLACE PARTITION ID '%s' is canceled)", GetName(definition), pending.PartitionID)
		return nil
	}
	shown := schema.ReplacementRange{First: pending.Version, Last: pending.Version, GenerationID: pending.GenerationID}
	if last := len(replacements.Shown) - 1; last >= 0 && replacements.Shown[last].GenerationID == shown.GenerationID {
		shown.First, shown.Last = min(shown.First, replacements.Shown[last].First), max(shown.Last, replacements.Shown[last].Last)
		replacements.Shown = replacements.Shown[:last]
	}
	replacements.Shown, definition.LastDropVersion = append(slices.Clip(replacements.Shown), shown), definition.Version
	p.describeEffect("ALTER TABLE %s REPLACE PARTITION ID '%s'", GetName(definition), pending.PartitionID)
	return nil
}

func newInterruptedReplacementError() error {
	return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because it has timed out, or another has changed the partition in one of its tables; repeat it")
}

// hasChangedRows reports whether a statement after version has dropped, deleted, detached or attached rows of a partition.
func (t *Table) hasChangedRows(partitionID string, version uint64) bool {
	return slices.ContainsFunc(t.Operations, func(operation manifest.PartitionOperation) bool {
		return operation.Version > version && operation.ChangesRows(partitionID)
	})
}
