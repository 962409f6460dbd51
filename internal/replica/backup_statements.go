package replica

import (
	"context"

	"lodestone.example/lodestone.git/internal/protocol/replay"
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

// InspectBackup runs recovery.Backups.InspectBackup on this node's replica.
func (h *Host) InspectBackup(ctx context.Context, request recovery.BackupRequest) (inspection replay.BackupInspection, err error) {
	err = h.runOnBackups(request.TableUUID, func(backups *recovery.Backups) error {
		inspection, err = backups.InspectBackup(ctx, request)
		return err
	})
	return inspection, err
}

func (h *Host) runOnBackups(tableUUID string, run func(*recovery.Backups) error) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	return run(g.backups)
}
