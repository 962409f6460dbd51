package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// measureTimeout bounds the wait for a replica. measureRetryDelay paces the calls to one that is starting.
	measureTimeout    = 2 * time.Second
	measureRetryDelay = 50 * time.Millisecond
	// minimumMeasuredCount replicas include one whose journal has every acknowledged insert.
	minimumMeasuredCount = 2
)

// measureRequest selects the parts that a statement removes.
type measureRequest struct {
	TableUUID, PartitionID string
	IncludesDetached       bool `cbor:",omitempty"` // Only a drop of the table removes them.
}

// measurePartsMethod answers with the result of Host.MeasureParts.
var measurePartsMethod = peer.NewMethod[measureRequest, uint64]("engine.measureParts")

func (e *Engine) handleMeasureParts(_ context.Context, request *measureRequest) (*uint64, error) {
	sizeBytes, err := e.config.Host.MeasureParts(request.TableUUID, request.PartitionID, request.IncludesDetached)
	return &sizeBytes, err
}

// plannedDrop is a table, or one of its partitions, that a statement removes.
type plannedDrop struct {
	table *schema.Table
	measureRequest
}

// listDrops returns no element for a name or a partition that this node's catalog lacks. isDrop does not depend on the catalog.
func (x *execution) listDrops(statement sql.Statement) (drops []plannedDrop, isDrop bool) {
	state := x.config.Catalog.GetState()
	_, isAlter := statement.(*sql.AlterTable)
	_, isTruncate := statement.(*sql.Truncate)
	addTable := func(name sql.TableName, partitions ...sql.Partition) {
		isDrop = true
		table := state.FindTable(x.qualify(name))
		if table != nil && table.Definition.View != nil && table.Definition.View.OwnsTarget {
			table = state.FindTableByUUID(table.Definition.View.TargetUUID)
		}
		for index := 0; table != nil && table.IsStored() && index < len(partitions); index++ {
			if id, err := ddl.GetPartitionID(table.Definition, partitions[index]); err == nil {
				drops = append(drops, plannedDrop{table.Definition, measureRequest{table.Definition.UUID, id, !isAlter && !isTruncate}})
			}
		}
	}
	switch node := statement.(type) {
	case *sql.DropTable:
		for _, name := range node.Tables {
			addTable(name, sql.Partition{})
		}
	case *sql.DropDatabase:
		isDrop = true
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
			if command.Kind == sql.DropPartition || command.Kind == sql.ReplacePartition {
				addTable(node.Table, command.Partition)
			}
		}
	}
	return drops, isDrop
}

// checkDropSize refuses a statement that removes more bytes of one shard than its settings allow, as each server of ClickHouse does.
func (x *execution) checkDropSize(ctx context.Context, statement sql.Statement) error {
	settingName, limitBytes := "max_table_size_to_drop", x.settings.MaxTableSizeToDrop
	if _, isAlter := statement.(*sql.AlterTable); isAlter {
		settingName, limitBytes = "max_partition_size_to_drop", x.settings.MaxPartitionSizeToDrop
	}
	if _, isDrop := x.listDrops(statement); limitBytes == 0 || !isDrop {
		return nil
	}
	// The statement runs on the present catalog, in which a name can be that of another table than on this node.
	if err := x.confirmCatalog(ctx); err != nil {
		return err
	}
	drops, _ := x.listDrops(statement)
	return runForEach(drops, func(drop plannedDrop) string {
		return "table " + x.config.Catalog.GetState().GetDisplayName(drop.table).String()
	}, func(drop plannedDrop) error {
		groups := slices.DeleteFunc(listGroups(drop.table), func(group tableShard) bool { return group.shard > x.config.Topology.GetShardCount() })
		return runForEach(groups, func(group tableShard) string { return fmt.Sprint("shard ", group.shard) }, func(group tableShard) error {
			switch sizeBytes, err := x.measureShard(ctx, group.shard, drop.measureRequest); {
			case sizeBytes > limitBytes:
				return errcode.New(errcode.DropSizeExceeded, "nothing was dropped, because the statement would remove %s, and %s is %s; to confirm it, add SETTINGS %[2]s = 0",
					humanize.Bytes(sizeBytes), settingName, humanize.Bytes(limitBytes))
			case err != nil:
				return errcode.New(errcode.TableIsReadOnly, "nothing was dropped, because fewer than %d replicas have measured the rows; repeat the statement, "+
					"or add SETTINGS %s = 0 to drop any size: %w", minimumMeasuredCount, settingName, err)
			}
			return nil
		})
	})
}

// measureShard returns the greatest size that a replica reports, and an error if too few have answered for it to cover every acknowledged insert.
func (x *execution) measureShard(ctx context.Context, shard int, request measureRequest) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	replicas := x.config.Topology.GetReplicas(shard)
	sizes := make([]uint64, len(replicas))
	var measuredCount atomic.Int32
	errs := wait.RunAll(len(replicas), len(replicas), func(index int) error {
		for {
			sizeBytes, err := measurePartsMethod.Call(ctx, x.config.PeerClient, replicas[index].Name, &request)
			if err == nil {
				if sizes[index] = *sizeBytes; measuredCount.Add(1) == minimumMeasuredCount {
					cancel()
				}
			}
			if err == nil || !wait.Sleep(ctx, measureRetryDelay) {
				return err
			}
		}
	})
	if measuredCount.Load() < minimumMeasuredCount {
		return slices.Max(sizes), cmp.Or(errs...)
	}
	return slices.Max(sizes), nil
}
