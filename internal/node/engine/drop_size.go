package engine

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// measureTimeout bounds the wait for a shard. A table must be droppable although none of its groups works, so a silent shard counts as empty.
const measureTimeout = 2 * time.Second

// measurePartsMethod answers with the bytes of the attached parts in PartitionID that a replica has.
var measurePartsMethod = peer.NewMethod[maintenanceRequest, uint64]("engine.measureParts")

func (e *Engine) handleMeasureParts(_ context.Context, request *maintenanceRequest) (*uint64, error) {
	sizeBytes, err := e.config.Host.MeasureParts(request.TableUUID, request.PartitionID)
	return &sizeBytes, err
}

// plannedDrop is a table, or one of its partitions, that a statement removes.
type plannedDrop struct {
	table       *schema.Table
	partitionID string
}

// listDrops returns nothing for a name or a partition that the statement itself will refuse.
func (x *execution) listDrops(statement sql.Statement) (drops []plannedDrop) {
	state := x.config.Catalog.GetState()
	addTable := func(name sql.TableName, partitions ...sql.Partition) {
		table := state.FindTable(x.qualify(name))
		if table != nil && table.Definition.View != nil && table.Definition.View.OwnsTarget {
			table = state.FindTableByUUID(table.Definition.View.TargetUUID)
		}
		for index := 0; table != nil && table.IsStored() && index < len(partitions); index++ {
			if id, err := ddl.GetPartitionID(table.Definition, partitions[index]); err == nil {
				drops = append(drops, plannedDrop{table.Definition, id})
			}
		}
	}
	switch node := statement.(type) {
	case *sql.DropTable:
		for _, name := range node.Tables {
			addTable(name, sql.Partition{})
		}
	case *sql.DropDatabase:
		for _, table := range state.ListStoredTables() {
			if table.Database == node.Name {
				addTable(ddl.GetName(table), sql.Partition{})
			}
		}
	case *sql.Truncate:
		addTable(node.Table, sql.Partition{})
	case *sql.CreateTable:
		if node.OrReplace {
			addTable(node.Table, sql.Partition{})
		}
	case *sql.AlterTable:
		for _, command := range node.Commands {
			if command.Kind == sql.DropPartition {
				addTable(node.Table, command.Partition)
			}
		}
	}
	return drops
}

// checkDropSize refuses a statement that removes more bytes of one shard than its settings allow, as each server of ClickHouse does.
func (x *execution) checkDropSize(ctx context.Context, statement sql.Statement) error {
	settingName, limitBytes := "max_table_size_to_drop", x.settings.MaxTableSizeToDrop
	if _, isAlter := statement.(*sql.AlterTable); isAlter {
		settingName, limitBytes = "max_partition_size_to_drop", x.settings.MaxPartitionSizeToDrop
	}
	drops := x.listDrops(statement)
	if limitBytes == 0 || drops == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	return runForEach(drops, func(drop plannedDrop) string { return "table " + ddl.GetName(drop.table).String() }, func(drop plannedDrop) error {
		groups := slices.DeleteFunc(listGroups(drop.table), func(group tableShard) bool { return group.shard > x.config.Topology.GetShardCount() })
		return runForEach(groups, func(group tableShard) string { return fmt.Sprint("shard ", group.shard) }, func(group tableShard) error {
			request := maintenanceRequest{TableUUID: drop.table.UUID, PartitionID: drop.partitionID}
			if sizeBytes, err := callAnyReplica(ctx, x.Engine, group.shard, measurePartsMethod, request); err == nil && *sizeBytes > limitBytes {
				return errcode.New(errcode.DropSizeExceeded, "nothing was dropped, because the statement would remove %s, and %s is %s; to confirm it, add SETTINGS %[2]s = 0",
					humanize.Bytes(*sizeBytes), settingName, humanize.Bytes(limitBytes))
			}
			return nil
		})
	})
}
