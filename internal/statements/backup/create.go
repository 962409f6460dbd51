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
	base     *root // Nil without base_backup.
	// markerKeys has the markers that may have been written.
	markerKeys []string
}

func (r *statementRun) createBackup(ctx context.Context) (err error) {
	if err := r.Host.GetFormatVersion().Require(clusterformat.Version4, "BACKUP"); err != nil {
		return err
	}
	c, state := &creation{statementRun: r, root: root{ID: rand.Text(), Time: time.Now().UTC()}}, r.Catalog.GetState()
	c.selected, err = candidates{databases: state.ListDatabases(), tables: state.ListTables(), newMissingError: func(code errcode.Code, description string) error {
		return errcode.New(code, "the %s does not exist, or cannot be backed up", description)
	}}.selectObjects(r.Elements, r.Database)
	if err != nil {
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

func (c *creation) copyTables(ctx context.Context) error {
	c.root.Databases = c.selected.databases
	for _, table := range c.selected.tables {
		if definition := table.record.Definition; table.record.IsStored() && c.root.findTable(definition.UUID) == nil {
			if err := c.copyLinkedTables(ctx, definition.UUID); err != nil {
				return fmt.Errorf("table %s: %w", ddl.GetName(definition), err)
			}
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
	recorded := map[string][]rules.DeleteID{}
	for _, table := range tables {
		if table.IsStored() {
			if recorded[table.Definition.UUID], err = c.prepareTable(ctx, table); err != nil {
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
			err = c.copyVersions(ctx, tables, recorded)
		}
		if !errcode.Is(err, errcode.MetadataMismatch) {
			return err
		}
		if attempt == maximumAttempts {
			return errcode.New(errcode.TableIsReadOnly, "DDL has interrupted %d attempts; repeat the statement: %w", attempt, err)
		}
	}
}

// prepareTable makes every later DELETE of table reach the destination, and returns the deletes that are recorded there. Afterwards the
// attached parts of table have each insert that was acknowledged before the call.
func (c *creation) prepareTable(ctx context.Context, table *ddl.Table) ([]rules.DeleteID, error) {
	definition, store := table.Definition, c.location.store
	markerKey := getMarkerKey(definition, c.root.ID)
	if !slices.Contains(c.markerKeys, markerKey) {
		c.markerKeys = append(c.markerKeys, markerKey)
		if err := writeObject(ctx, store, markerKey, c.location.path); err != nil && !errors.Is(err, objectstore.ErrExists) {
			return nil, err
		}
	}
	if !slices.Contains(table.BackupDestinations, store.Name) {
		if err := c.changeCatalog(ctx, &ddl.SetBackupDestination{TableUUIDs: []string{definition.UUID}, Destination: store.Name}); err != nil {
			return nil, hideUnknownOutcome(err)
		}
	}
	waitContext, cancel := context.WithTimeout(ctx, c.IdleTimeout)
	defer cancel()
	if err := c.Host.DrainQueues(waitContext, definition, replica.DrainOptions{}); err != nil {
		return nil, err
	}
	if definition.IsRollupTarget() {
		if err := c.ArchiveRollups(waitContext, definition); err != nil {
			return nil, err
		}
	}
	recorded, _, err := listDeletes(ctx, store, definition, c.root.ID)
	return recorded, err
}

// hideUnknownOutcome takes the error of a step whose effect is harmless, so the statement can be repeated.
func hideUnknownOutcome(err error) error {
	if errcode.Is(err, errcode.Unfinished) {
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because the catalog or a shard has not confirmed one of its steps; see `lodestone status`")
	}
	return err
}

// copyVersions adds tables, which are from one catalog, to the root. It fails with MetadataMismatch if a shard has logged a later version.
func (c *creation) copyVersions(ctx context.Context, tables []*ddl.Table, recorded map[string][]rules.DeleteID) error {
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
		copied.Horizon = rules.NewHorizon(definition.UUID, c.getRecordedName(definition), definition.Version, recorded[definition.UUID])
		var requests []transferRequest
		requests, reports[index], err = c.runOnShards(ctx, definition, uploadMethod, func(shard int) transferRequest {
			return c.createUploadRequest(definition, shard, copied.PartitionIDs)
		})
		copied.HasUnarchivedInserts = slices.ContainsFunc(reports[index], func(report transferReport) bool { return report.HasUnarchivedInserts })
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
	c.root.Tables = append(c.root.Tables, copies...)
	c.Progress.addFiles(slices.Concat(reports...))
	return nil
}

// createUploadRequest gives each attempt a directory of its own, because an abandoned one can still write.
func (c *creation) createUploadRequest(table *schema.Table, shard int, partitionIDs []string) transferRequest {
	request := transferRequest{
		Directory: fmt.Sprintf("%s/%s/%d-%.8s", c.root.ID, table.UUID, shard, rand.Text()), MarkerKey: getMarkerKey(table, c.root.ID), PartitionIDs: partitionIDs,
	}
	if c.base != nil {
		if earlier := c.base.findTable(table.UUID); earlier != nil && shard <= len(earlier.ShardDirectories) {
			request.BasePath, request.BaseDirectory = c.root.BasePath, earlier.ShardDirectories[shard-1]
		}
	}
	return request
}

func (c *creation) writeRoot(ctx context.Context) error {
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
	c.markerKeys = nil
	c.removeObjects(ctx, isKept)
	return nil
}

// removeObjects deletes c.markerKeys, and the objects of the backup other than those in the directories of isKept.
func (c *creation) removeObjects(ctx context.Context, isKept map[string]bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	store, prefix := c.location.store, c.location.getKey(c.root.ID+"/")
	keys, err := store.List(ctx, prefix)
	keys = append(slices.DeleteFunc(keys, func(key string) bool { return isKept[path.Dir(key)] }), c.markerKeys...)
	if err == nil && !store.IsReadOnly {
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
