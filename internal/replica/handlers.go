package replica

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func (h *Host) registerHandlers() {
	server := h.config.PeerServer
	linkMethod.Handle(server, h.handleLink)
	shard.SubmitMethod.Handle(server, h.handleSubmit)
	shard.DigestSeedMethod.Handle(server, h.handleDigestSeed)
	shard.TokenConflictMethod.Handle(server, h.handleTokenConflict)
	h.config.Shards.SetLocalReplica(h.node, h.handleSubmit, h.handleDigestSeed)
	h.config.Shards.HandleRelays(server)
	conditionMethod.Handle(server, h.handleCondition)
	shard.RestoreMethod.Handle(server, h.handleRestore)
	shard.StatusMethod.Handle(server, func(ctx context.Context, request *shard.StatusRequest) (*[]shard.GroupStatus, error) {
		statuses := h.GetStatus(ctx, *request)
		return &statuses, nil
	})
	handleGroupStream(h, shard.StageMethod, func(r *shard.StageRequest) string { return r.Table }, (*group).handleStage)
	handleGroupStream(h, shard.PrefixedStageMethod, func(table *string) string { return *table }, (*group).handlePrefixedStage)
	handleGroupStream(h, shard.UnstageMethod, func(r *shard.StageRequest) string { return r.Table }, (*group).handleUnstage)
	handleGroupStream(h, shard.ProbeMethod, func(table *string) string { return *table }, (*group).handleProbe)
	handleGroupStream(h, fetchMethod, func(r *fetchRequest) string { return r.Table }, (*group).handleFetch)
	handleGroupStream(h, recovery.CopyMethod, func(r *recovery.CopyRequest) string { return r.Table }, handleSalvageCopy)
	handleGroupStream(h, recovery.HeldMethod, func(r *recovery.HeldRequest) string { return r.Table }, handleHeldInserts)
	handleGroupStream(h, recovery.DiscardsMethod, func(table *string) string { return *table }, handleDiscardedKeys)
	handleGroupStream(h, snapshotMethod, func(r *snapshotRequest) string { return r.Table }, (*group).handleSnapshot)
	handleGroupStream(h, blockWritesMethod, func(r *blockWritesRequest) string { return r.Table }, (*group).handleBlockWrites)
	handleGroupStream(h, evidenceMethod, func(r *evidenceRequest) string { return r.Table }, (*group).handleEvidence)
}

// handleGroupStream registers a handler that uses a group's files or journal, so that the group's removal waits for it.
// The removal interrupts the stream, and therefore waits for no peer.
func handleGroupStream[Request any](h *Host, method peer.StreamMethod[Request], getTable func(*Request) string,
	handle func(*group, context.Context, *Request, *peer.Stream) error,
) {
	method.Handle(h.config.PeerServer, func(ctx context.Context, request *Request, stream *peer.Stream) error {
		g, err := h.getGroup(getTable(request))
		if err != nil {
			return err
		}
		return g.tasks.run(ctx, func(ctx context.Context) error {
			defer stream.InterruptOnCancel(g.tasks.ctx)()
			return handle(g, ctx, request, stream)
		})
	})
}

func (h *Host) handleSubmit(ctx context.Context, request *shard.SubmitRequest) (*replication.Reply, error) {
	g, err := h.getGroup(request.Table)
	if err != nil {
		return &replication.Reply{Outcome: replication.Refused, Code: errcode.Get(err), Message: err.Error(), IsTransient: true}, nil
	}
	reply, err := g.submit(ctx, h.config.Shards.ConfirmStagingFailure(ctx, g.id, &request.Request))
	return &reply, err
}

func (h *Host) handleDigestSeed(_ context.Context, request *shard.DigestSeedRequest) (*shard.DigestSeedResponse, error) {
	g, err := h.getGroup(request.Table)
	if err != nil {
		return nil, err
	}
	writes, err := g.journal.GetCachedIndex().FindBlockWrites(request.BlockID)
	if len(writes) == 0 {
		return &shard.DigestSeedResponse{}, err
	}
	last := slices.MaxFunc(writes, func(a, b manifest.BlockWrite) int { return cmp.Compare(a.Position.Index, b.Position.Index) })
	return &shard.DigestSeedResponse{HasRecord: true, Seed: last.Keys.DigestSeed}, nil
}
