package replica

import (
	"context"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// discardListFile is in the directory of a table.
const discardListFile = "discarded.json"

var reviewWork = Work{Effect: "held inserts cannot be reviewed, or copied to the other replicas", Action: RetryAction}

func createRecoveryConfig(g *group) recovery.Config {
	h := g.host
	return recovery.Config{
		ID: g.id, Replica: h.node.Replica, NodeNames: h.names, Group: recoveryGroup{g}, Machine: g.machine, Blocks: g.journal,
		Files: recoveryFiles{g}, FS: g.files.FS, Shards: h.config.Shards, PeerClient: h.config.PeerClient, MergeBudget: h.merges.memory, Logger: g.logger,
		SpoolMemory: &h.spoolMemory, ReportDelivery: g.reportDelivery, ReportReview: func(err error) { g.workFailures.record(reviewWork, err) },
		RepeatRemoval: h.RepeatRemoval, ReportFailedDefault: g.reportFailedDefault, FormatVersion: h.GetFormatVersion, DiscardListPath: g.files.GetPath(discardListFile),
		SalvageDirectory: g.files.GetPath(partstore.SalvageDirectory), DetachedDirectory: g.files.GetPath(partstore.DetachedDirectory), ShadowDirectory: h.getPath(shadowDirectory),
	}
}

func handleSalvageCopy(g *group, ctx context.Context, request *recovery.CopyRequest, stream *peer.Stream) error {
	return g.salvager.HandleCopy(ctx, request, stream)
}

func handleHeldInserts(g *group, ctx context.Context, request *recovery.HeldRequest, stream *peer.Stream) error {
	return g.salvager.HandleHeld(ctx, request, stream)
}

func handleDiscardedKeys(g *group, _ context.Context, _ *string, stream *peer.Stream) error {
	return g.salvager.HandleDiscards(stream)
}

// recoveryGroup implements recovery.Group.
type recoveryGroup struct{ g *group }

func (r recoveryGroup) RunLocked(visit func()) { r.g.runLocked(visit) }

func (r recoveryGroup) WaitUntil(ctx context.Context, condition func() bool) error {
	return r.g.waitUntil(ctx, condition)
}

func (r recoveryGroup) PostAndWait(ctx context.Context, event func()) error {
	return r.g.postAndWait(ctx, event)
}

func (r recoveryGroup) EnqueueDiskCall(call func()) {
	r.g.enqueueDiskCall(func() error { call(); return nil })
}

func (r recoveryGroup) GetTable() (*schema.Table, recovery.Layout) { return r.g.table, r.g.layout }

func (r recoveryGroup) CreateDeletes(isSelected func(schema.Delete) bool) *part.Deletes {
	return r.g.createSelectedDeletes(r.g.table, isSelected, false)
}

func (r recoveryGroup) OpenSnapshot(ctx context.Context, options part.ReadOptions) (*part.Snapshot, error) {
	return r.g.host.OpenSnapshot(ctx, r.g.id.Table, options)
}

func (r recoveryGroup) StartTask(task func(context.Context)) { r.g.startAfterDiskCalls(task) }

func (r recoveryGroup) RunTask(ctx context.Context, task func(context.Context) error) error {
	return r.g.tasks.run(ctx, task)
}

func (r recoveryGroup) RunWhileReachable(ctx context.Context, replica int, transfer func(context.Context) error) error {
	return r.g.runWhileReachable(ctx, replica, transfer)
}

// recoveryFiles implements recovery.Files.
type recoveryFiles struct{ g *group }

func (r recoveryFiles) CreateHandle(path string, file inventory.File) *part.File {
	return r.g.files.CreateHandle(path, file)
}

func (r recoveryFiles) Pin(files []inventory.File) []*part.File { return r.g.files.Pin(files) }

func (r recoveryFiles) Unpin(files []inventory.File) { r.g.files.Unpin(files) }

func (r recoveryFiles) Verify(ctx context.Context, handle *part.File, throttle func(int) error) error {
	return r.g.verifyFile(ctx, handle, throttle)
}

func (r recoveryFiles) Detach(path, name, reason string) error {
	return r.g.files.Detach(path, name, reason)
}

func (r recoveryFiles) KeepAbandonedColumns(table *schema.Table, sources ...*part.File) error {
	return r.g.files.KeepAbandonedColumns(table, sources...)
}

func (r recoveryFiles) CreateTemporaryPath() string { return r.g.files.CreateTemporaryPath() }

func (r recoveryFiles) CreateScratchFile(sizeBytes uint64) (merge.ScratchFile, error) {
	return r.g.createScratchFile(sizeBytes)
}

func (r recoveryFiles) LimitWrites(file vfs.File, isInsert bool) vfs.File {
	if !isInsert {
		return r.g.host.budget.WrapDeliveryFile(file)
	}
	return r.g.host.budget.WrapInsertFile(file)
}

func (r recoveryFiles) Send(stream *peer.Stream, path string) error {
	sender := partSender{stream: stream, filesystem: r.g.files.FS, path: path}
	return errors.Join(sender.sendUntil(math.MaxUint64), sender.close())
}

func (r recoveryFiles) Receive(stream *peer.Stream, expected inventory.File) (string, error) {
	var header fileHeader
	if err := stream.Receive(&header); err != nil {
		return "", err
	}
	reservation, err := r.g.host.budget.Reserve(header.SizeBytes, false)
	if err != nil {
		return "", err
	}
	defer reservation.Release()
	target, path := &partstore.Receiver{Store: r.g.files, SyncSlots: r.g.host.fetchSyncSlots}, r.g.files.CreateTemporaryPath()
	newPart := manifest.NewPart{SizeBytes: header.SizeBytes, RowCount: expected.RowCount, AttemptIDSum: expected.AttemptIDSum}
	return path, target.Finish(target.Receive(stream, path, newPart, reservation))
}
