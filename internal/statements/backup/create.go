package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

const (
	// maximumAttempts bounds how often DDL can interrupt the start of the uploads of one table.
	maximumAttempts = 20
	cleanupTimeout  = time.Minute
)

// creation is one BACKUP.
type creation struct {
	*statementRun
	selected *selection
	root     root
	// copies has the finished tables. Each element has those that views link, which are from one catalog.
	copies [][]*tableBackup
	base   *root // Nil without base_backup.
	// markerKey is the last marker that has been written. A failure leaves the markers, because they can prove the destination.
	markerKey string
}

// preparedTable is what the destination had of the deletes of a table before the backup read a row.
type preparedTable struct {
	recorded []rules.DeleteID
	endID    string
}

func (r *statementRun) createBackup(ctx context.Context) error {
	if err := r.Host.GetFormatVersion().Require(clusterformat.Version4, "BACKUP"); err != nil {
		return err
	}
	c := &creation{statementRun: r, root: root{ID: rand.Text(), Time: time.Now().UTC()}}
	if r.hasClusterIDs() {
		c.root.ClusterFormatVersion = r.Host.GetFormatVersion()
	}
	if err := c.selectTables(); err != nil {
		return err
	}
	if err := r.location.store.CheckWritable(); err != nil {
		return err
	}
	if _, err := c.proveOwnDestination(ctx, &ddl.Table{}); err != nil {
		return err
	}
	if _, err := readRoot(ctx, r.location); !errcode.Is(err, errcode.BackupNotFound) {
		return cmp.Or(err, c.newExistsError())
	}
	if err := c.readBase(ctx); err != nil {
		return err
	}
	if err := c.copyTables(ctx); err != nil {
		c.removeObjects(ctx, nil)
		return err
	}
	return c.writeRoot(ctx)
}

func (c *creation) proveOwnDestination(ctx context.Context, table *ddl.Table) ([]string, error) {
	ids, err := c.proveDestination(ctx, c.location.store, table, objectTimeout)
	if errcode.Is(err, errcode.BadArguments) {
		err = fmt.Errorf("%w; if its backups are gone for good, run ALTER TABLE ... FORGET BACKUP DESTINATION '%s' for each table that had some", err, c.location.store.Name)
	}
	return ids, err
}

func (c *creation) newExistsError() error {
	return errcode.New(errcode.BackupAlreadyExists, "the backup %s already exists", c.location)
}

func (c *creation) readBase(ctx context.Context) error {
	if c.Base == nil {
		return nil
	}
	base, err := c.resolveLocation(*c.Base)
	if err == nil && base.store != c.location.store {
		err = errcode.New(errcode.WrongBaseBackup, "it must be in the destination of the new backup, %s", c.location.store.Name)
	}
	if err == nil {
		c.base, err = readRoot(ctx, base)
	}
	if err != nil {
		return fmt.Errorf("base_backup: %w", err)
	}
	c.root.BasePath = base.path
	return nil
}

// selectTables evaluates the elements of the statement in the present catalog, and forgets the copies that do not match it.
func (c *creation) selectTables() (err error) {
	state := c.Catalog.GetState()
	c.selected, err = candidates{databases: state.ListDatabases(), tables: state.ListTables(), newMissingError: func(code errcode.Code, description string) error {
		return errcode.New(code, "the %s does not exist, or cannot be backed up", description)
	}}.selectObjects(c.Elements, c.Database)
	if err != nil {
		return err
	}
	c.copies = slices.DeleteFunc(c.copies, func(copies []*tableBackup) bool {
		if c.selected.findTable(copies[0].Record.Definition.UUID) == nil {
			return true
		}
		linked, _ := c.listLinkedTables(state, copies[0].Record.Definition.UUID) // The selection is from state.
		return !slices.EqualFunc(linked, copies, func(table *ddl.Table, copied *tableBackup) bool {
			return table.Definition.UUID == copied.Record.Definition.UUID && ddl.GetName(table.Definition) == ddl.GetName(copied.Record.Definition)
		})
	})
	c.root.Databases, c.root.Tables = c.selected.databases, slices.Concat(c.copies...)
	return nil
}

// copyStoredTables reports whether it has failed because a table was dropped, replaced or renamed since the selection.
func (c *creation) copyStoredTables(ctx context.Context) (isSelectionOutdated bool, _ error) {
	for _, table := range c.selected.tables {
		if definition := table.record.Definition; table.record.IsStored() && c.root.findTable(definition.UUID) == nil {
			if err := c.copyLinkedTables(ctx, definition.UUID); err != nil {
				isConfirmed := c.Catalog.Confirm(ctx) == nil
				_, selectionError := c.listLinkedTables(c.Catalog.GetState(), definition.UUID)
				return isConfirmed && selectionError != nil, fmt.Errorf("table %s: %w", ddl.GetName(definition), err)
			}
		}
	}
	return false, nil
}

func (c *creation) copyTables(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		isSelectionOutdated, err := c.copyStoredTables(ctx)
		if err == nil {
			break
		}
		if isSelectionOutdated && attempt < maximumAttempts {
			err = c.selectTables()
		}
		if err != nil {
			return err
		}
	}
	for _, table := range c.selected.tables {
		if c.root.findTable(table.record.Definition.UUID) == nil {
			c.root.Tables = append(c.root.Tables, &tableBackup{Record: removeSecrets(table.record)})
		}
	}
	return nil
}

func removeSecrets(record *ddl.Table) *ddl.Table {
	stored := *record
	stored.KafkaPassword = ""
	return &stored
}

// listLinkedTables returns the selected tables among those that views link to one.
func (c *creation) listLinkedTables(state *ddl.State, tableUUID string) (tables []*ddl.Table, _ error) {
	first, err := getTable(state, tableUUID)
	if err != nil {
		return nil, err
	}
	// The views that were selected decide, so that each is stored with the tables of one catalog.
	uuids := []string{first.Definition.UUID}
	for index := 0; index < len(uuids); index++ {
		for _, rollup := range c.selected.findTable(uuids[index]).record.Definition.Rollups {
			for _, linkedUUID := range []string{rollup.ViewUUID, rollup.SourceUUID, rollup.TargetUUID} {
				if c.selected.findTable(rollup.ViewUUID) != nil && !slices.Contains(uuids, linkedUUID) {
					uuids = append(uuids, linkedUUID)
				}
			}
		}
		table, err := getTable(state, uuids[index])
		if err != nil {
			return nil, err
		}
		if name := ddl.GetName(table.Definition); name != c.selected.findTable(uuids[index]).newName {
			return nil, errcode.New(errcode.TableIsReadOnly, "it has been renamed to %s during the backup; repeat the statement", name)
		}
		tables = append(tables, table)
	}
	return tables, nil
}

// copyLinkedTables adds a stored table to the root, with the selected views that read or write it, and their other tables.
func (c *creation) copyLinkedTables(ctx context.Context, tableUUID string) error {
	tables, err := c.listLinkedTables(c.Catalog.GetState(), tableUUID)
	if err != nil {
		return err
	}
	prepared := map[string]preparedTable{}
	for _, table := range tables {
		if table.IsStored() {
			if prepared[table.Definition.UUID], err = c.prepareTable(ctx, table); err != nil {
				return err
			}
		}
	}
	for attempt := 1; ; attempt++ {
		err := c.Catalog.Confirm(ctx)
		if err == nil {
			tables, err = c.listLinkedTables(c.Catalog.GetState(), tableUUID)
		}
		if err == nil {
			err = c.copyVersions(ctx, tables, prepared)
		}
		if !errcode.Is(err, errcode.MetadataMismatch) {
			return err
		}
		if attempt == maximumAttempts {
			return errcode.New(errcode.TableIsReadOnly, "DDL has interrupted %d attempts; repeat the statement: %w", attempt, err)
		}
	}
}

// registerTable makes every later DELETE in the lineage of table reach the destination. Any table of the lineage can take its name.
// end is empty before cluster format version 5.
func (c *creation) registerTable(ctx context.Context, table *ddl.Table) (end *deletesEnd, _ error) {
	definition, store := table.Definition, c.location.store
	ids, err := c.proveOwnDestination(ctx, table)
	if err != nil {
		return nil, err
	}
	statement := &ddl.SetBackupDestination{Destination: store.Name}
	if statement.DestinationID, err = c.ensureDestinationID(ctx, store, ids); err != nil {
		return nil, err
	}
	if slices.Contains(ids, statement.DestinationID) {
		if err := renewDestinationID(ctx, store, statement.DestinationID); err != nil { // Only its owner can set the time of a file.
			c.Logger.Warn("a BACKUP has not renewed the time of the identity of its destination", "destination", store.Name, "error", err)
		}
	}
	c.markerKey, end = getMarkerKey(definition, c.root.ID), &deletesEnd{}
	if err = writeObject(ctx, store, c.markerKey, c.location.path); err == nil && c.root.ClusterFormatVersion != 0 {
		end, err = updateEnd(ctx, store, definition, nil)
	}
	if statement.LineageUUID = definition.GetLineageUUID(); err == nil && c.Catalog.GetState().NeedsBackupDestination(statement) {
		err = hideUnknownOutcome(c.changeCatalog(ctx, statement))
	}
	return end, err
}

// prepareTable registers table. Afterwards its attached parts have each insert that was acknowledged before the call.
func (c *creation) prepareTable(ctx context.Context, table *ddl.Table) (prepared preparedTable, err error) {
	definition := table.Definition
	end, err := c.registerTable(ctx, table)
	if err != nil {
		return prepared, err
	}
	prepared.endID = end.ID
	waitContext, cancel := context.WithTimeout(ctx, c.IdleTimeout)
	defer cancel()
	if err := c.Host.DrainQueues(waitContext, definition, replica.DrainOptions{}); err != nil {
		return prepared, err
	}
	if definition.IsRollupTarget() {
		if err := c.ArchiveRollups(waitContext, definition); err != nil {
			return prepared, err
		}
	}
	listing, err := listDeletes(ctx, c.location.store, definition)
	if markerKey := getMarkerKey(definition, c.root.ID); err == nil && !slices.Contains(listing.markerKeys, markerKey) {
		err = errcode.New(errcode.BadArguments, "the listing of backup destination %s lacks %s, which the statement has written", c.location.store.Name, markerKey)
	}
	// An erasure removes records that end still names. A restore would take those for later deletes unless the horizon has them.
	for _, d := range slices.Concat(listing.deletes, end.LastDeletes) {
		prepared.recorded = append(prepared.recorded, d.DeleteID)
	}
	return prepared, err
}

// hideUnknownOutcome takes the error of a step whose effect is harmless, so the statement can be repeated.
func hideUnknownOutcome(err error) error {
	if errcode.Is(err, errcode.Unfinished) {
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because the catalog or a shard has not confirmed one of its steps; see `lodestone status`")
	}
	return err
}

// copyVersions adds tables, which are from one catalog, to the root. It fails with MetadataMismatch if a shard has logged a later version.
func (c *creation) copyVersions(ctx context.Context, tables []*ddl.Table, prepared map[string]preparedTable) error {
	for _, table := range tables {
		// A target can have a part of a pending archive, which only the views of this cluster know to ignore.
		if definition := table.Definition; definition.IsRollupTarget() && definition.GetPendingVersion() != 0 {
			return cmp.Or(c.ArchiveRollups(ctx, definition), errcode.New(errcode.MetadataMismatch, "an archive of %s was pending", ddl.GetName(definition)))
		}
	}
	copies, reports := make([]*tableBackup, len(tables)), make([][]transferReport, len(tables))
	err := runForEach(ctx, len(tables), len(tables), func(ctx context.Context, index int) (err error) {
		definition := tables[index].Definition
		copied := &tableBackup{Record: removeSecrets(tables[index]), PartitionIDs: c.selected.findTable(definition.UUID).partitionIDs}
		if copies[index] = copied; !tables[index].IsStored() {
			return nil
		}
		copied.Placements = stream.ListPlacementOperations(definition.Streams)
		copied.Horizon, copied.EndID = c.createHorizon(tables[index], prepared[definition.UUID].recorded), prepared[definition.UUID].endID
		if statements, _ := c.describeDeletes(tables[index]); statements != nil && c.root.ClusterFormatVersion != 0 {
			copied.LastDeleteVersion = statements[len(statements)-1].Version
		}
		var requests []transferRequest
		requests, reports[index], err = c.runOnShards(ctx, definition, uploadMethod, func(shard int) transferRequest {
			return c.createUploadRequest(definition, shard, copied.PartitionIDs)
		})
		copied.HasUnarchivedInserts = slices.ContainsFunc(reports[index], func(report transferReport) bool { return report.HasUnarchivedInserts })
		copied.RecordLoss = combineRecordLosses(reports[index])
		if c.root.ClusterFormatVersion != 0 {
			copied.DroppedPartitionIDs = tables[index].ListCountedDrops()
		}
		for _, request := range requests {
			copied.ShardDirectories = append(copied.ShardDirectories, request.Directory)
		}
		return err
	})
	if err = cmp.Or(err, c.Catalog.Confirm(ctx)); err != nil {
		return err
	}
	// A consumer records a new topic without a new version of the table, so the shards can have offsets of one that the record lacks.
	for _, copied := range copies {
		if later := c.Catalog.GetState().FindTableByUUID(copied.Record.Definition.UUID); later != nil && later.KafkaTopics != nil {
			topics := maps.Clone(later.KafkaTopics)
			maps.Copy(topics, copied.Record.KafkaTopics)
			copied.Record.KafkaTopics = topics
		}
	}
	c.root.Tables, c.copies = append(c.root.Tables, copies...), append(c.copies, copies)
	c.Progress.addFiles(slices.Concat(reports...))
	return nil
}

// createHorizon precedes the first read of table. The catalog can have later deletes of table itself.
func (c *creation) createHorizon(table *ddl.Table, recorded []rules.DeleteID) rules.Horizon {
	definition, clusterID, earlier := table.Definition, "", slices.Clone(recorded)
	if c.root.ClusterFormatVersion != 0 {
		clusterID = c.getClusterID()
	}
	present, dropped := c.Catalog.GetState().ListLineage(definition.GetLineageUUID())
	for _, member := range slices.Concat(present, dropped) {
		if member.Definition.UUID == definition.UUID {
			member = table
		}
		_, described := c.describeDeletes(member)
		for _, d := range described {
			earlier = append(earlier, d.DeleteID)
		}
	}
	return rules.NewHorizon(clusterID, definition.UUID, c.getRecordedName(definition), definition.Version, earlier)
}

// createUploadRequest gives each attempt a directory of its own, because an abandoned one can still write.
func (c *creation) createUploadRequest(table *schema.Table, shard int, partitionIDs []string) transferRequest {
	request := transferRequest{
		Directory: fmt.Sprintf("%s/%s/%d-%.8s", c.root.ID, table.UUID, shard, rand.Text()), MarkerKey: getMarkerKey(table, c.root.ID), PartitionIDs: partitionIDs,
		HasViews: table.IsRollupSource() && c.root.ClusterFormatVersion != 0,
	}
	if c.base != nil {
		if earlier := c.base.findTable(table.UUID); earlier != nil && shard <= len(earlier.ShardDirectories) {
			request.BasePath, request.BaseDirectory = c.root.BasePath, earlier.ShardDirectories[shard-1]
			request.HasForeignBase = c.root.ClusterFormatVersion != 0 && earlier.Horizon.ClusterID != c.getClusterID()
		}
	}
	return request
}

func (c *creation) writeRoot(ctx context.Context) error {
	if c.markerKey != "" { // A volume can have been unmounted meanwhile.
		if _, err := readObject[string](ctx, c.location.store, c.markerKey); err != nil {
			return fmt.Errorf("the destination has changed during the backup: %w", err)
		}
	}
	// The root is read back, because the reply to its write can be lost, and because another statement can have won.
	writeError := writeObject(ctx, c.location.store, c.location.getKey(rootName), c.root)
	stored, err := readRoot(ctx, c.location)
	switch {
	case err != nil:
		return fmt.Errorf("the backup may or may not exist, and a repeat gets code %d if it does: %w", errcode.BackupAlreadyExists, cmp.Or(writeError, err))
	case stored.ID != c.root.ID:
		c.removeObjects(ctx, nil)
		return c.newExistsError()
	}
	isKept := map[string]bool{}
	for _, table := range c.root.Tables {
		for _, directory := range table.ShardDirectories {
			isKept[c.location.getKey(directory)] = true
		}
	}
	c.removeObjects(ctx, isKept)
	return nil
}

// removeObjects deletes the objects of the backup other than those in the directories of isKept.
func (c *creation) removeObjects(ctx context.Context, isKept map[string]bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	store, prefix := c.location.store, c.location.getKey(c.root.ID+"/")
	keys, err := store.List(ctx, prefix)
	keys = slices.DeleteFunc(keys, func(key string) bool { return isKept[path.Dir(key)] })
	if err == nil {
		err = runForEach(ctx, 4*concurrentFileCount, len(keys), func(ctx context.Context, index int) error {
			if err := store.Remove(ctx, keys[index]); !errors.Is(err, objectstore.ErrNotFound) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		c.Logger.Warn("a BACKUP may have left objects that no backup uses", "destination", store.Name, "prefix", strings.TrimSuffix(prefix, "/"), "error", err)
	}
}
