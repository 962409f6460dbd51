package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/replica/conditionstore"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// This file writes and reads the objects that tell a restore of the deletes of a lineage.

// deleteRecord is the object that tells a restore of a DELETE.
type deleteRecord struct {
	rules.Delete
	Time        time.Time       `json:"time"`
	PartitionID string          `json:"partition_id,omitempty"`
	Columns     []schema.Column `json:"columns,omitempty"` // The ID, the name and the type of each that the condition reads.
	Condition   []byte          `json:"condition"`         // As package deletes encodes it.
}

// deletesEnd is the only object whose content changes. It names the last records, whose loss no later record would show.
type deletesEnd struct {
	// ID is random. It changes only if the object was lost, so a backup with another ID cannot rely on it.
	ID string `json:"id"`
	// LastDeletes has one element for each table and cluster.
	LastDeletes []rules.Delete `json:"last_deletes,omitempty"`
}

func getDeletesPrefix(table *schema.Table) string { return ".deletes/" + table.GetLineageUUID() + "/" }

// getMarkerKey returns the object which shows that the deletes after a backup of table are recorded beside it. A backup that was
// copied without them lacks it.
func getMarkerKey(table *schema.Table, backupID string) string {
	return getDeletesPrefix(table) + "backup-" + backupID
}

func getEndKey(table *schema.Table) string { return getDeletesPrefix(table) + "end" }

// getDeleteKey returns a key that no other delete has, if d has a ClusterID. 81409328 lists such a key, and refuses its record.
func getDeleteKey(table *schema.Table, d rules.Delete) string {
	name := d.TableUUID
	if d.ClusterID != "" {
		name += "_" + d.ConditionID + "_" + d.ClusterID
	}
	return fmt.Sprintf("%s%s.%d", getDeletesPrefix(table), name, d.Version)
}

// getRecordedName returns the name by which a delete of table is matched with backups. That of an inner table changes with each restore.
func (s *Service) getRecordedName(table *schema.Table) string {
	for _, view := range s.Catalog.GetState().ListViewsTo(table.UUID) {
		if view.View.OwnsTarget {
			return ddl.GetName(view).String()
		}
	}
	return ddl.GetName(table).String()
}

// deletesListing is what a destination has of one lineage.
type deletesListing struct {
	deletes    []rules.Delete // With the fields that their keys have.
	markerKeys []string
}

func listDeletes(ctx context.Context, store *objectstore.Store, table *schema.Table) (listing deletesListing, _ error) {
	ctx, cancel := limitRequest(ctx, store, objectTimeout)
	defer cancel()
	keys, err := store.List(ctx, getDeletesPrefix(table))
	for _, key := range keys {
		name, suffix, hasSuffix := strings.Cut(strings.TrimPrefix(key, getDeletesPrefix(table)), ".")
		if version, err := strconv.ParseUint(suffix, 10, 64); err == nil {
			fields := append(strings.SplitN(name, "_", 3), "", "")
			listing.deletes = append(listing.deletes, rules.Delete{DeleteID: rules.MakeDeleteID(fields[0], version, fields[1]), ClusterID: fields[2]})
		} else if !hasSuffix && strings.HasPrefix(key, getMarkerKey(table, "")) { // A temporary file has a suffix.
			listing.markerKeys = append(listing.markerKeys, key)
		}
	}
	return listing, err
}

// readDeleteRecord returns a record with a ConditionID, also if it is stored without one.
func readDeleteRecord(ctx context.Context, store *objectstore.Store, table *schema.Table, key string) (*deleteRecord, error) {
	record, err := readObject[deleteRecord](ctx, store, key)
	if err != nil {
		return nil, err
	}
	if record.DeleteID = rules.MakeDeleteID(record.TableUUID, record.Version, conditionstore.ComputeID(record.Condition)); getDeleteKey(table, record.Delete) != key {
		return nil, errcode.New(errcode.BackupDamaged, "object %s of backup destination %s is the record of another DELETE", key, store.Name)
	}
	return record, nil
}

// describeDeletes returns the DELETE statements of table, in order, as this cluster records them from cluster format version 5.
func (s *Service) describeDeletes(table *ddl.Table) (statements []schema.Delete, described []rules.Delete) {
	current := rules.Delete{TableName: s.getRecordedName(table.Definition), ClusterID: s.getClusterID(), IsFromClone: s.Topology.CloneID != ""}
	for _, d := range table.Deletes {
		if d.Expiry == nil {
			current.PreviousVersion, current.PreviousConditionID = current.Version, current.ConditionID
			current.DeleteID = rules.MakeDeleteID(table.Definition.UUID, d.Version, d.ConditionID)
			statements, described = append(statements, d), append(described, current)
		}
	}
	return statements, described
}

// RecordDeletes writes the unfinished deletes of a table to each destination that can have its rows. No delete may be finished before.
func (s *Service) RecordDeletes(ctx context.Context, tableUUID string) (firstError error) {
	table := s.Catalog.GetState().FindTableByUUID(tableUUID)
	if table == nil {
		return nil
	}
	for _, name := range table.BackupDestinations {
		if err := s.recordDeletesIn(ctx, table, name); err != nil && firstError == nil {
			firstError = fmt.Errorf("backup destination %s lacks the DELETE, so its backups would return the rows (if those are gone for good, run ALTER TABLE %s "+
				"FORGET BACKUP DESTINATION '%[1]s'): %[3]w", name, ddl.GetName(table.Definition), err)
		}
	}
	return firstError
}

func (s *Service) recordDeletesIn(ctx context.Context, table *ddl.Table, destination string) error {
	statements, described := s.describeDeletes(table)
	first := slices.IndexFunc(statements, func(d schema.Delete) bool { return d.Version > table.Definition.Deletes.FinishedVersion })
	if first < 0 {
		return nil
	}
	store, err := s.findDestination(destination)
	if err == nil {
		_, err = s.proveDestination(ctx, store, table, probeTimeout)
	}
	hasClusterIDs := s.hasClusterIDs()
	for index := first; index < len(statements) && err == nil; index++ {
		d := described[index]
		if !hasClusterIDs {
			d = rules.Delete{DeleteID: rules.MakeDeleteID(d.TableUUID, d.Version, ""), PreviousVersion: d.PreviousVersion, TableName: d.TableName}
		}
		err = s.writeDeleteRecord(ctx, store, table.Definition, statements[index], d)
	}
	if err == nil && hasClusterIDs {
		_, err = updateEnd(ctx, store, table.Definition, &described[len(described)-1])
	}
	if err == nil { // A volume can have been unmounted meanwhile.
		_, err = s.proveDestination(ctx, store, table, objectTimeout)
	}
	return err
}

// writeDeleteRecord returns once store has a record with the condition of statement. Another node can write it, and then erase the condition.
func (s *Service) writeDeleteRecord(ctx context.Context, store *objectstore.Store, table *schema.Table, statement schema.Delete, d rules.Delete) error {
	key := getDeleteKey(table, d)
	compareRecord := func() error {
		stored, err := readDeleteRecord(ctx, store, table, key)
		if err == nil && stored.DeleteID != rules.MakeDeleteID(table.UUID, statement.Version, statement.ConditionID) {
			return errcode.New(errcode.BackupAlreadyExists, "object %s has the DELETE of another cluster, such as a clone; after `lodestone upgrade finalize`, each cluster has its own keys", key)
		}
		return err
	}
	err := compareRecord()
	isDamaged := errcode.Is(err, errcode.BackupDamaged)
	if !isDamaged && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	record := deleteRecord{Delete: d, Time: time.Unix(statement.UnixTime, 0).UTC(), PartitionID: statement.PartitionID, Columns: deletes.ListColumnsAt(table, statement.Version, statement.ColumnIDs)}
	if record.Condition, err = s.Host.FetchCondition(ctx, table, statement.ConditionID); err == nil {
		err = storeObject(ctx, store, key, record, !isDamaged)
	}
	if err != nil && compareRecord() == nil {
		return nil
	}
	return err
}

// updateEnd returns the deletesEnd of a lineage, once that has last. With nil, it renews the time of the object.
// Of two concurrent calls one can be lost. That hides no record, and the attempt that finishes the delete calls it again.
func updateEnd(ctx context.Context, store *objectstore.Store, table *schema.Table, last *rules.Delete) (*deletesEnd, error) {
	for {
		end, err := readObject[deletesEnd](ctx, store, getEndKey(table))
		isAbsent := errors.Is(err, objectstore.ErrNotFound)
		if isAbsent || errcode.Is(err, errcode.BackupDamaged) {
			end = &deletesEnd{ID: rand.Text()}
		} else if err != nil {
			return nil, err
		}
		if last != nil {
			isSameHistory := func(d rules.Delete) bool { return d.TableUUID == last.TableUUID && d.ClusterID == last.ClusterID }
			if slices.ContainsFunc(end.LastDeletes, func(d rules.Delete) bool {
				return isSameHistory(d) && (d.DeleteID == last.DeleteID || d.Version > last.Version)
			}) {
				return end, nil
			}
			end.LastDeletes = append(slices.DeleteFunc(end.LastDeletes, isSameHistory), *last)
		}
		if err := storeObject(ctx, store, getEndKey(table), end, isAbsent); !errors.Is(err, objectstore.ErrExists) {
			return end, err
		}
	}
}
