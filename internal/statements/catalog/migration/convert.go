package migration

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// versionLimit exceeds the table versions of format 1, which are times in milliseconds.
const versionLimit = 1 << 42

// Records is the catalog of format 1: JSON values by key.
type Records map[string][]byte

type tableRecord struct {
	ddl.Table
	RecentOperations []operationRecord `json:"recent_operations"`
	RecentAfter      uint64            `json:"recent_after"`
}

// operationRecord has a Version if it is a recent operation, and the other two fields if it is a pending one.
type operationRecord struct {
	Kind            string        `json:"kind"`
	PartitionID     string        `json:"partition_id"`
	Version         uint64        `json:"version"`
	Definition      *schema.Table `json:"definition"`
	PreviousVersion uint64        `json:"previous_version"`
}

var operationKinds = map[string]manifest.Operation{
	"drop_partition": manifest.DropPartition, "detach_partition": manifest.DetachPartition, "attach_partition": manifest.AttachPartition,
	"stop_merges": manifest.StopMerges, "start_merges": manifest.StartMerges,
}

type converter struct {
	change  ddl.Change
	version uint64
	// pendingAfter holds, by table UUID, the PreviousVersion of each pending operation.
	pendingAfter map[string][]uint64
}

// Convert returns the catalog in its present form.
func (r Records) Convert() (Copy, error) {
	c := converter{
		change:       ddl.Change{Summary: "(the catalog of format 1)", Operations: map[string][]manifest.PartitionOperation{}},
		pendingAfter: map[string][]uint64{},
	}
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if err := c.convertRecord(key, r[key]); err != nil {
			return Copy{}, fmt.Errorf("catalog record %q: %w", key, err)
		}
	}
	for uuid, operations := range c.change.Operations {
		slices.SortFunc(operations, func(a, b manifest.PartitionOperation) int { return cmp.Compare(a.Version, b.Version) })
		c.change.Operations[uuid] = slices.Compact(operations) // An operation can be both recent and pending.
	}
	for _, table := range c.change.Tables {
		table.OperationsAfter = slices.Min(append(c.pendingAfter[table.Definition.UUID], table.OperationsAfter))
	}
	return Copy{Change: &c.change, Version: c.version}, nil
}

func (c *converter) convertRecord(key string, value []byte) error {
	switch kind, name, _ := strings.Cut(key, "/"); kind {
	case "version":
		return ddl.DecodeJSON(value, &c.version)
	case "entry": // It told the author of a statement its outcome.
		return nil
	case "tombstone":
		c.change.DroppedTables = append(c.change.DroppedTables, name)
		return nil
	case "database":
		database := &ddl.Database{}
		c.change.Databases = append(c.change.Databases, database)
		return ddl.DecodeJSON(value, database)
	case "table":
		return c.convertTable(value)
	case "operation":
		operation := operationRecord{Definition: &schema.Table{}}
		if err := ddl.DecodeJSON(value, &operation); err != nil {
			return err
		}
		uuid := operation.Definition.UUID
		operation.Version = operation.Definition.Version
		c.pendingAfter[uuid] = append(c.pendingAfter[uuid], operation.PreviousVersion)
		return c.addOperations(uuid, operation)
	default:
		return fmt.Errorf("%w: record kind %q", manifest.ErrUnknownVersion, kind)
	}
}

func (c *converter) convertTable(value []byte) error {
	table := tableRecord{Table: ddl.Table{Definition: &schema.Table{}}}
	if err := ddl.DecodeJSON(value, &table); err != nil {
		return err
	}
	// Format 1 does not say when the columns last changed.
	table.Definition.FenceVersion = table.Definition.Version
	table.OperationsAfter, table.ReservedVersion = table.RecentAfter, versionLimit
	c.change.Tables = append(c.change.Tables, &table.Table)
	return c.addOperations(table.Definition.UUID, table.RecentOperations...)
}

func (c *converter) addOperations(tableUUID string, operations ...operationRecord) error {
	for _, operation := range operations {
		if operation.Kind == "set_definition" {
			continue
		}
		kind, isKnown := operationKinds[operation.Kind]
		if !isKnown {
			return fmt.Errorf("%w: operation kind %q", manifest.ErrUnknownVersion, operation.Kind)
		}
		converted := manifest.PartitionOperation{Version: operation.Version, Kind: kind, Partition: operation.PartitionID}
		c.change.Operations[tableUUID] = append(c.change.Operations[tableUUID], converted)
	}
	return nil
}
