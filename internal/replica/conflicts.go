package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// keepConflicting writes an acknowledged insert of batch, whose token has other rows, to the detached directory. Its
// pending parts can also hold inserts that the table stores, so each partition gets a file with only this one.
// All attempts at the insert have the same file names, also in other shards.
func (r *replayer) keepConflicting(ctx context.Context, batch replay.Batch, blockIndex int) error {
	block := batch.Blocks[blockIndex]
	for _, plan := range batch.PlanParts([]shard.Selection{{Block: blockIndex, TableVersion: r.table.Version}}) {
		path := r.files.getPath(detachedDirectory, fmt.Sprintf("%s_%s_%x_%x.part", ReasonPendingConflict, plan.Partition, block.ID, block.ContentHash))
		if err := r.writePartFile(ctx, plan, path); err != nil {
			return fmt.Errorf("keep the rows of a pending insert whose token conflicts: %w", err)
		}
		r.files.logger.Error("an acknowledged insert is not in the table, because its token was used with other values", "path", path)
	}
	return durable.SyncDirectory(r.files.fs, r.files.getPath(detachedDirectory))
}

// writePartFile replaces the file at path atomically. The caller syncs its directory.
func (r *replayer) writePartFile(ctx context.Context, plan *replay.Part, path string) error {
	temporaryPath := r.files.createTemporaryPath()
	output, err := r.files.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { r.files.logFailure("remove a temporary part", r.files.fs.Remove(temporaryPath)) }()
	_, err = r.buildPart(ctx, output, plan, r.shard)
	if err := errors.Join(err, output.Sync(), output.Close()); err != nil {
		return err
	}
	return r.files.fs.Rename(temporaryPath, path)
}

func (s *fileSet) countConflictFiles() (fileCount int) {
	for _, name := range s.listDirectory(detachedDirectory) {
		if strings.HasPrefix(name, ReasonPendingConflict+"_") {
			fileCount++
		}
	}
	return fileCount
}
