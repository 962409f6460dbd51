package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	rules "lodestone.example/lodestone.git/internal/protocol/backup"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// This file defines the stored objects other than part files. docs/backups.md has their keys.

const (
	formatVersion = 1
	// rootName is that of the object that is written last. Without it there is no backup.
	rootName      = ".backup"
	shardListName = "parts.json"
	// objectTimeout bounds a request for one of these objects.
	objectTimeout = 2 * time.Minute
)

// root describes a backup.
type root struct {
	ID       string    `json:"id"` // Random. It begins the names of the other objects.
	Time     time.Time `json:"time"`
	BasePath string    `json:"base_path,omitempty"`
	// ClusterFormatVersion is that of the cluster of the backup, from version 5. A restore needs at least that one.
	ClusterFormatVersion clusterformat.Version `json:"cluster_format_version,omitempty"`
	Databases            []*ddl.Database       `json:"databases,omitempty"`
	Tables               []*tableBackup        `json:"tables,omitempty"`
}

// tableBackup has only a Record unless the table is a stored one.
type tableBackup struct {
	Record       *ddl.Table         `json:"record"`
	PartitionIDs []string           `json:"partition_ids,omitempty"` // Nil means all.
	Placements   []stream.Operation `json:"placements,omitempty"`
	Horizon      rules.Horizon      `json:"horizon,omitzero"`
	// EndID is the deletesEnd.ID of the lineage. It needs cluster format version 5.
	EndID string `json:"end_id,omitempty"`
	// LastDeleteVersion is that of the last DELETE of the table, which unlike Horizon omits expiries. It needs cluster format version 5.
	LastDeleteVersion uint64 `json:"last_delete_version,omitempty"`
	// HasUnarchivedInserts says that a view of the table can derive rows from its parts, which the parts of the target lack.
	HasUnarchivedInserts bool `json:"has_unarchived_inserts,omitempty"`
	// RecordLoss is set only for the source of a view.
	RecordLoss *schema.RecordLoss `json:"record_loss,omitempty"`
	// DroppedPartitionIDs is the result of ddl.Table.ListCountedDrops, from cluster format version 5.
	DroppedPartitionIDs []string `json:"dropped_partition_ids,omitempty"`
	// ShardDirectories has, for each shard, the directory of its shardList and its new files, within the backup.
	ShardDirectories []string `json:"shard_directories,omitempty"`
}

func (r *root) findTable(tableUUID string) *tableBackup {
	for _, table := range r.Tables {
		if table.Record.Definition.UUID == tableUUID {
			return table
		}
	}
	return nil
}

// shardList is the content of one shard of one table.
type shardList struct {
	Directory string               `json:"directory"` // That of tableBackup.ShardDirectories.
	Parts     []storedPart         `json:"parts,omitempty"`
	Offsets   []schema.StreamRange `json:"offsets,omitempty"`
	// CountedObjectCount is the result of storeCountedInserts. It needs cluster format version 5.
	CountedObjectCount int `json:"counted_object_count,omitempty"`
}

// storedPart is one part file.
type storedPart struct {
	partIdentity
	// BackupPath is that of the earlier backup which has the file, or empty. Name is within that backup.
	BackupPath string `json:"backup_path,omitempty"`
	Name       string `json:"name"`
	SizeBytes  uint64 `json:"size_bytes"`
	Checksum   uint64 `json:"checksum"`
	// IsArchived says that no view derives rows from the part. Only the source of a view has it, from cluster format version 5.
	IsArchived bool `json:"is_archived,omitempty"`
}

// partIdentity is equal for the files of one shard that have the same rows and insert records, whichever replica has merged them.
type partIdentity struct {
	PartitionID     string `json:"partition_id"`
	MinBlock        uint64 `json:"min_block"`
	MaxBlock        uint64 `json:"max_block"`
	Epoch           uint64 `json:"epoch"`
	RowCount        uint64 `json:"row_count"`
	DeletedRowCount uint64 `json:"deleted_row_count,omitempty"`
	AttemptIDSum    uint64 `json:"attempt_id_sum"`
	// LocalDeleteVersion tells the rows that an abandoned delete has removed from equally many others.
	LocalDeleteVersion uint64 `json:"local_delete_version,omitempty"`
}

// getKey takes the backup whose list has p.
func (p storedPart) getKey(listed location) string {
	if p.BackupPath != "" {
		listed.path = p.BackupPath
	}
	return listed.getKey(p.Name)
}

// envelope is the stored form of an object.
type envelope struct {
	FormatVersion int             `json:"format_version"`
	SHA256        string          `json:"sha256"` // Of Content.
	Content       json.RawMessage `json:"content"`
}

func computeChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// writeObject never replaces an object. It fails with objectstore.ErrExists if that has another content.
func writeObject(ctx context.Context, store *objectstore.Store, key string, value any) error {
	return storeObject(ctx, store, key, value, true)
}

// storeObject reads an existing object back, because the write can be the repeat of one whose response was lost.
func storeObject(ctx context.Context, store *objectstore.Store, key string, value any, isExclusive bool) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	var encoded, stored bytes.Buffer
	if err := json.NewEncoder(&encoded).Encode(envelope{FormatVersion: formatVersion, SHA256: computeChecksum(content), Content: content}); err != nil {
		return err
	}
	ctx, cancel := limitRequest(ctx, store, objectTimeout)
	defer cancel()
	err = store.Write(ctx, key, isExclusive, func(output io.Writer) error {
		_, err := output.Write(encoded.Bytes())
		return err
	})
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	if readError := store.Read(ctx, key, &stored); readError != nil {
		return errcode.New(errcode.NetworkError, "backup destination %s has refused to write %s because it exists, and does not return it: %v", store.Name, key, readError)
	}
	if bytes.Equal(stored.Bytes(), encoded.Bytes()) {
		return nil
	}
	return err
}

func limitRequest(ctx context.Context, store *objectstore.Store, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, errcode.New(errcode.NetworkError, "a request to backup destination %s has not succeeded within %v", store.Name, timeout))
}

func readObject[Value any](ctx context.Context, store *objectstore.Store, key string) (*Value, error) {
	ctx, cancel := limitRequest(ctx, store, objectTimeout)
	defer cancel()
	var data bytes.Buffer
	if err := store.Read(ctx, key, &data); err != nil {
		return nil, err
	}
	var stored envelope
	if json.Unmarshal(data.Bytes(), &stored) != nil || stored.SHA256 != computeChecksum(stored.Content) {
		return nil, errcode.New(errcode.BackupDamaged, "object %s of backup destination %s fails its checksum", key, store.Name)
	}
	value := new(Value)
	if err := ddl.DecodeJSON(stored.Content, value); err != nil || stored.FormatVersion != formatVersion {
		return nil, errcode.New(errcode.BackupVersionNotSupported, "object %s of backup destination %s is from a later release: it has format version %d, expected %d; decoding: %v",
			key, store.Name, stored.FormatVersion, formatVersion, err)
	}
	return value, nil
}

func readRoot(ctx context.Context, backup location) (*root, error) {
	stored, err := readObject[root](ctx, backup.store, backup.getKey(rootName))
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, errcode.New(errcode.BackupNotFound, "%s has no complete backup: %w", backup, err)
	}
	return stored, err
}

func readShardList(ctx context.Context, backup location, directory string) (*shardList, error) {
	key := backup.getKey(directory + "/" + shardListName)
	list, err := readObject[shardList](ctx, backup.store, key)
	if err == nil && list.Directory != directory {
		return nil, errcode.New(errcode.BackupDamaged, "object %s of backup destination %s is the list of %s", key, backup.store.Name, list.Directory)
	}
	return list, err
}
