package query

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// applyRollups returns the rows of snapshot that count on its side of the boundary between stored and derived rows. See schema.Rollup.
func (r *fragmentRun) applyRollups(ctx context.Context, snapshot *part.Snapshot) (*part.Snapshot, error) {
	source, table := r.fragment.Source, snapshot.Table
	if source.Inserts == nil && table.IsRollupSource() {
		return snapshot, nil
	}
	if source.Table.Version < table.RollupVersion {
		return nil, errcode.New(errcode.MetadataMismatch, "the query was planned at version %d of table %s, and its materialized views changed at version %d; "+
			"retry the query", source.Table.Version, source.Table.Name, table.RollupVersion)
	}
	if source.Inserts != nil {
		return projection.SelectRange(snapshot, *source.Inserts), nil
	}
	// The plan sets the boundary. A stale snapshot can lack the end of an archive whose inserts the plan no longer derives.
	if table.Version < source.Table.Version && table.GetPendingVersion() != 0 {
		planned, err := r.executor.config.Tables.Resolve(ctx, source.Table.Name.Database, source.Table.Name.Name)
		if err != nil || planned.UUID != table.UUID || planned.Version != source.Table.Version {
			return nil, errcode.New(errcode.AllReplicasAreStale, "this replica has version %d of table %s, and cannot tell whether version %d has finished "+
				"the archive of its views", table.Version, source.Table.Name, source.Table.Version)
		}
		table = planned
	}
	if table.GetPendingVersion() == 0 && table.AbandonedVersions == nil {
		return snapshot, nil
	}
	isPending := map[schema.BlockID]bool{}
	for _, rollup := range table.Rollups {
		if rollup.MayBeFinished {
			return nil, errcode.New(errcode.TableIsReadOnly, "--abandon-ddl has interrupted an archive of the materialized view %s, "+
				"which ends once every replica runs", rollup.ViewName)
		}
		for slice := range schema.MaximumArchiveSlices {
			isPending[identity.MakeTokenID(rollup.GetArchiveToken(r.executor.node.Shard, slice))] = true
		}
	}
	result := *snapshot
	result.RestrictInserts(func(file *part.File) ([]bool, error) {
		isAbandoned := false
		flags, err := file.MapInserts(func(insert part.Insert) bool {
			isAbandoned = isAbandoned || table.IsAbandonedArchive(insert.TableVersion)
			return !isPending[insert.BlockID]
		})
		if summary, _ := file.Summary(); isAbandoned {
			return nil, errcode.New(errcode.IncorrectData, "partition ID '%s' of %s has rows that were stored under DDL which --abandon-ddl has given up, "+
				"so its materialized views can count inserts twice; drop that partition and compute it again, or drop the views", summary.PartitionID, table.Name)
		}
		return flags, err
	})
	return &result, nil
}
