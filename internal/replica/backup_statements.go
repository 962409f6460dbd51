package replica

import (
	"context"

	"lodestone.example/lodestone.git/internal/replica/recovery"
)

// Freeze runs recovery.Backups.Freeze on this node's replica.
func (h *Host) Freeze(ctx context.Context, request recovery.BackupRequest) error {
	return h.runOnBackups(request.TableUUID, func(backups *recovery.Backups) error { return backups.Freeze(ctx, request) })
}

// Unfreeze runs recovery.Backups.Unfreeze on this node's replica.
func (h *Host) Unfreeze(ctx context.Context, request recovery.BackupRequest) error {
	return h.runOnBackups(request.TableUUID, func(backups *recovery.Backups) error { return backups.Unfreeze(ctx, request) })
}

// AttachBackup runs recovery.Backups.AttachBackup on this node's replica.
func (h *Host) AttachBackup(ctx context.Context, request recovery.BackupRequest) error {
	return h.runOnBackups(request.TableUUID, func(backups *recovery.Backups) error { return backups.AttachBackup(ctx, request) })
}

// SelectWrittenPartitions runs recovery.Backups.SelectWrittenPartitions on this node's replica.
func (h *Host) SelectWrittenPartitions(ctx context.Context, tableUUID string, tableVersion uint64, partitionIDs []string) ([]recovery.PartitionWrite, error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return nil, err
	}
	return g.backups.SelectWrittenPartitions(ctx, tableVersion, partitionIDs)
}

func (h *Host) runOnBackups(tableUUID string, run func(*recovery.Backups) error) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	return run(g.backups)
}
