package ddl

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
)

// A RESTORE fills each stored table under a staging name, without its views and its TTL. One entry then gives all objects their names.

// StageRestore is a statement that creates an empty table with the definition of Source, a stored table of a backup.
type StageRestore struct {
	sql.Options
	Name   sql.TableName
	Source *Table
}

// PlaceStreams is a statement that applies operations to the streams of a staging table.
type PlaceStreams struct {
	sql.Options
	Name       sql.TableName
	Operations []stream.Operation
}

// DropStagingTables is the statement that removes what a RESTORE has not published.
type DropStagingTables struct {
	sql.Options
	Names []sql.TableName
}

// PublishRestore is the statement that ends a RESTORE. It creates those of Databases that do not exist.
type PublishRestore struct {
	sql.Options
	Databases []*Database
	Objects   []RestoredObject
	// AllowsDeletedRows is the setting allow_deleted_rows.
	AllowsDeletedRows bool
}

// RestoredObject is a table, a view or a dictionary of a backup.
type RestoredObject struct {
	Source      *Table
	Name        sql.TableName
	StagingName sql.TableName // Of a stored table.
	// VerifiedVersion, if not 0, is the version of the staging table at which it had exactly the rows of the backup.
	VerifiedVersion uint64
	// ViewName, if not zero, is the name that the table had through its view, which is not restored.
	ViewName sql.TableName
	// IsArchived says that the target has the rows of this view for all inserts of the backup.
	IsArchived bool
	// Deletes, DeleteState, AppliedDeletes, RecordLoss and DroppedPartitionIDs become the fields of schema.Restored.
	Deletes             []schema.RestoredDeletes
	DeleteState         schema.RestoredDeleteState
	AppliedDeletes      schema.DeleteSet
	RecordLoss          *schema.RecordLoss
	DroppedPartitionIDs []string
}

// ListCountedDrops returns the sorted partitions from which a drop by name has removed rows that the views of t can keep. A restored
// table has none of those operations, and needs them if it loses the records of those rows.
func (t *Table) ListCountedDrops() []string {
	views := describeViews(t.Definition)
	if views.FirstVersion == 0 {
		return nil
	}
	ids := slices.Clone(t.Definition.Restored.GetDroppedPartitionIDs())
	for _, operation := range t.Operations {
		if operation.Kind == manifest.DropPartition && operation.Partition != "" && operation.Version > views.FirstVersion {
			ids = append(ids, operation.Partition)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func (p *planner) stageRestore(statement *StageRestore) error {
	source := statement.Source.Definition
	if _, err := p.checkNewName(statement.Name, false); err != nil {
		return err
	}
	if source.ShardCount > p.ShardCount {
		return errcode.New(errcode.CannotRestoreTable, "table %s of the backup has %d shards, and this cluster only %d; its tokens and offsets belong to those shards",
			GetName(source), source.ShardCount, p.ShardCount)
	}
	definition := *source
	definition.UUID, definition.Database, definition.Name = p.UUID, statement.Name.Database, statement.Name.Name
	definition.Restored = &schema.Restored{LineageUUID: source.GetLineageUUID(), Version: source.Version}
	definition.Deletes, definition.Streams, definition.LastDropVersion = schema.Deletes{}, schema.StreamCatalog{}, 0
	definition.Rollups, definition.Seal, definition.AbandonedVersions, definition.DetachVersions = nil, nil, nil, nil
	definition.Replacements.Pending = nil // A backup has no hidden copy.
	table := &Table{Definition: &definition, ReservedVersion: statement.Source.ReservedVersion, IsTTLSuspended: true}
	for shard := 1; shard <= definition.ShardCount; shard++ {
		table.UnstartedShards = append(table.UnstartedShards, shard)
	}
	p.awaitTable(table)
	p.putTable(table)
	p.describeEffect("CREATE TABLE %s UUID '%s' (to restore %s)", statement.Name, p.UUID, GetName(source))
	return cmp.Or(p.FormatVersion.Get().Require(clusterformat.Version4, "RESTORE"), validateTable(&definition, source))
}

func (p *planner) placeStreams(statement *PlaceStreams) error {
	staged, err := p.state.Resolve(statement.Name)
	if err != nil {
		return err
	}
	p.change.Streams = p.editTable(staged.UUID).newStreamChange(statement.Operations)
	p.describeEffect("(the streams of %s have the shards of the backup)", statement.Name)
	return nil
}

// dropStagingTables keeps a table that has lived through a forced generation. That can have given up its publication, and its later inserts are saved rows.
func (p *planner) dropStagingTables(statement *DropStagingTables) error {
	for _, name := range statement.Names {
		if table := p.state.FindTable(name); table != nil && table.GenerationIDs != nil {
			return errcode.New(errcode.CannotRestoreTable, "table %s can have saved inserts, because `lodestone restore --abandon-ddl` can have given up the end of its RESTORE; "+
				"copy the rows that you need with INSERT ... SELECT, and drop it", name)
		}
	}
	return p.dropTables(&sql.DropTable{Tables: statement.Names, IfExists: true})
}

// restoredObjects holds the new records of a PublishRestore.
type restoredObjects struct {
	// bySourceUUID has the new records, and sources those of the backup.
	bySourceUUID, sources map[string]*Table
	newNames              map[sql.TableName]sql.TableName
}

func (r restoredObjects) rename(name sql.TableName) sql.TableName {
	return cmp.Or(r.newNames[name], name)
}

func (p *planner) publishRestore(statement *PublishRestore) error {
	withDatabases := *p.state
	withDatabases.databases, p.state = maps.Clone(p.state.databases), &withDatabases
	for _, database := range statement.Databases {
		if p.state.FindDatabase(database.Name) == nil {
			if err := validateName("database", database.Name); err != nil {
				return err
			}
			p.state.databases[database.Name], p.change.Databases = database, append(p.change.Databases, database)
			p.describeEffect("CREATE DATABASE %s", sql.QuoteName(database.Name))
		}
	}
	restored := restoredObjects{bySourceUUID: map[string]*Table{}, sources: map[string]*Table{}, newNames: map[sql.TableName]sql.TableName{}}
	for _, object := range statement.Objects {
		table, err := p.putRestoredObject(object)
		if err != nil {
			return err
		}
		source := object.Source.Definition
		restored.bySourceUUID[source.UUID], restored.sources[source.UUID], restored.newNames[cmp.Or(object.ViewName, GetName(source))] = table, object.Source, object.Name
	}
	for _, object := range statement.Objects {
		if err := p.linkRestoredObject(object, restored); err != nil {
			return err
		}
	}
	isTaken := map[sql.TableName]bool{}
	for _, object := range statement.Objects {
		table := restored.bySourceUUID[object.Source.Definition.UUID]
		name := GetName(table.Definition)
		if isTaken[name] || p.state.FindTable(name) != nil {
			return errcode.New(errcode.CannotRestoreTable, "%s exists, and RESTORE only creates tables; drop it, or restore AS another name", name)
		}
		isTaken[name] = true
		p.awaitDrops(name)
		p.describeEffect("RESTORE TABLE %s", name)
		if err := p.checkTableName(name); err != nil {
			return err
		}
		if table.IsStored() {
			if err := p.bindDistributedTables(table.Definition); err != nil {
				return err
			}
			if err := p.checkRestoredName(table.Definition); err != nil && !statement.AllowsDeletedRows {
				return err
			}
		}
	}
	return p.FormatVersion.Get().Require(clusterformat.Version4, "RESTORE")
}

// putRestoredObject adds the record of object to the change. It still refers to the other objects of the backup.
func (p *planner) putRestoredObject(object RestoredObject) (table *Table, _ error) {
	source := object.Source
	if source.IsStored() {
		staged, err := p.state.Resolve(object.StagingName)
		if err != nil {
			return nil, err
		}
		if object.VerifiedVersion != 0 && staged.Version != object.VerifiedVersion {
			return nil, errcode.New(errcode.MetadataMismatch, "the staging table of %s has version %d, and was verified at %d", object.Name, staged.Version, object.VerifiedVersion)
		}
		table = p.editTable(staged.UUID)
		if err := checkStagingTable(table, source.Definition); err != nil {
			return nil, err
		}
		p.addOperation(table, manifest.IndexParts, "")
		p.effects = p.effects[:len(p.effects)-1]
		p.putTable(table)
		// The retry of an insert without a token can have had other columns, and so another shard.
		table.Definition.FenceVersion = table.Definition.Version
		if p.FormatVersion.Get() >= clusterformat.Version5 {
			table.Definition.Restored = &schema.Restored{
				LineageUUID: staged.Restored.LineageUUID, Version: staged.Restored.Version, SourceUUID: source.Definition.UUID, Deletes: object.Deletes,
				DeleteState: object.DeleteState, AppliedDeletes: object.AppliedDeletes, SourceName: GetName(source.Definition).String(), SourceVersion: source.Definition.Version,
				RecordLoss: object.RecordLoss, DroppedPartitionIDs: object.DroppedPartitionIDs, EarlierSources: source.Definition.Restored.ListSources(),
			}
		}
		table.IsTTLSuspended, table.KafkaTopics = source.IsTTLSuspended, source.KafkaTopics
		for _, name := range source.BackupDestinations { // A BACKUP of the lineage can have given the staging table others.
			table.addBackupDestination(name, source.BackupDestinationIDs[name])
		}
	} else {
		table = source.clone()
		table.Definition.UUID = uuid.NewSHA1(uuid.Nil, []byte(p.UUID+source.Definition.UUID)).String()
		table.IsStopped = table.Definition.Engine == schema.KafkaEngine
		p.change.Tables = append(p.change.Tables, table)
	}
	table.Definition.Database, table.Definition.Name = object.Name.Database, object.Name.Name
	if source.HasKafkaPassword() {
		return nil, errcode.New(errcode.CannotRestoreTable, "no backup has the password of the Kafka table %s; leave out that table and its views with TO, by EXCEPT TABLES. "+
			"Keep a view with ENGINE: it returns as a table with its rows. Then create the Kafka table, and views TO those tables, which have the offsets", GetName(source.Definition))
	}
	return table, nil
}

// HasKafkaPassword reports whether t is a Kafka table that needs a password, also if t is from a backup and lacks it.
func (t *Table) HasKafkaPassword() bool { return t.Definition.Settings[kafkaPasswordSetting] != "" }

// checkStagingTable fails if a statement has changed staged in a way that its row count does not show.
func checkStagingTable(staged *Table, source *schema.Table) error {
	changesRows := func(o manifest.PartitionOperation) bool {
		return o.Kind != manifest.StopMerges && o.Kind != manifest.StartMerges
	}
	if len(staged.Deletes) > 0 || slices.ContainsFunc(staged.Operations, changesRows) || !bytes.Equal(encodeJSON(staged.Definition.Columns), encodeJSON(source.Columns)) {
		return errcode.New(errcode.CannotRestoreTable, "nothing was restored: a statement has changed the staging table of %s; repeat the RESTORE", GetName(source))
	}
	return nil
}

// linkRestoredObject makes the new record of object refer to the other new records.
func (p *planner) linkRestoredObject(object RestoredObject, restored restoredObjects) error {
	table := restored.bySourceUUID[object.Source.Definition.UUID]
	switch {
	case table.Target != nil:
		return renameDistributedTarget(table, restored.rename(*table.Target))
	case table.Definition.NamedQuery != nil:
		return renameQuerySources(table.Definition, restored.rename)
	case table.Definition.View != nil:
		return p.linkRestoredView(object.Source.Definition, object.IsArchived, restored)
	}
	return nil
}
