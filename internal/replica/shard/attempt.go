package shard

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// slowStepFactor times the timeout of a call bounds the staging and the commit, if another shard can take the rows.
const slowStepFactor = 4

// insertRun is the state of one hop across its attempts.
type insertRun struct {
	*router
	hop
	group     manifest.GroupID
	decisions *insertion.Insertion
	startedAt time.Time
	// callTimeout is 0 if no other shard can take the blocks.
	callTimeout       time.Duration
	overlapsGrants    bool
	isRedirected      []bool // Parallel to blockIndexes.
	displacementCause string
	earlyGrants       map[schema.BlockID]*EarlyGrant // Those that hold for the present ticket, by routing ID.
}

func (r *router) newInsertRun(h hop) *insertRun {
	blocks := column.MapSlice(h.blockIndexes, func(index int) Block { return r.Blocks[index] })
	i := &insertRun{
		router: r, hop: h, group: manifest.GroupID{Table: r.Table.UUID, Shard: h.shard}, startedAt: time.Now(), isRedirected: make([]bool, len(blocks)),
		decisions: insertion.New(blocks, insertion.Options{
			Shard: h.shard, Shards: r.shards, TableVersion: r.Table.Version, IsVersionExact: r.IsVersionExact, PartitionIDs: r.PartitionIDs,
		}),
		// Only the owner knows the generation of a block with a window.
		overlapsGrants: r.OverlapsGrants && !slices.ContainsFunc(blocks, func(block Block) bool { return block.Window != manifest.Window{} }),
	}
	if r.findNextShard(h) != 0 {
		i.callTimeout = r.health.getCallTimeout()
	}
	return i
}

func (i *insertRun) getOutcome(offset int) Outcome {
	result := i.decisions.GetResult(offset)
	switch {
	case result.Kind == insertion.Conflict:
		return Outcome{Err: ErrTokenConflict}
	case result.Kind == insertion.Displaced:
		return Outcome{Err: i.getError(i.group, i.refuseDisplaced())}
	case result.Kind == insertion.Undecided:
		return Outcome{Err: errcode.New(errcode.TooManySimultaneousQueries, "a concurrent insert uses the same deduplication token")}
	case result.DetachedPartition != "":
		return Outcome{Err: errcode.New(errcode.BadArguments, "%w: run ATTACH PARTITION ID '%s', or use a new insert_deduplication_token to store them again",
			ErrDetached, result.DetachedPartition)}
	}
	return Outcome{Duplicate: result.Kind == insertion.Duplicate, Pending: result.Kind == insertion.Pending}
}

// run makes attempts until a commit is done. isShardFailure says that another shard may succeed.
func (i *insertRun) run(ctx context.Context) (isShardFailure bool, err error) {
	var deadline time.Time
	if i.callTimeout != 0 {
		deadline = i.startedAt.Add(i.callTimeout)
	}
	for outdatedCount := 0; ; {
		reply, err := i.attempt(ctx)
		if err != nil || reply.Outcome == replication.Done {
			return false, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(writeRetryWindow)
		}
		// A race says nothing against the shard, however long the attempt took.
		const maxOutdatedCount = 3
		if reply.Outcome == replication.Outdated && outdatedCount < maxOutdatedCount && ctx.Err() == nil {
			outdatedCount++
		} else if !waitToRetry(ctx, reply, deadline) {
			return reply.Code != VersionPassed && reply.Code.IsRetryable(), i.getError(i.group, reply)
		}
	}
}

// limitStep bounds one step by factor call timeouts and extra, if another shard can take the rows.
func (i *insertRun) limitStep(ctx context.Context, factor int, extra time.Duration) (context.Context, context.CancelFunc) {
	if i.callTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, time.Duration(factor)*i.callTimeout+extra)
}

// attempt reserves the block IDs, asks their homes, builds and stages the rows that are not saved yet, and commits.
func (i *insertRun) attempt(ctx context.Context) (replication.Reply, error) {
	reserveContext, cancel := i.limitStep(ctx, 1, 0)
	defer cancel()
	reservation := i.reserve(reserveContext)
	if reservation.Outcome != replication.Done {
		return reservation, nil
	}
	parts, reply, err := i.prepareParts(ctx, reservation)
	if err != nil || reply.Outcome != replication.Done || !slices.Contains(i.isRedirected, false) {
		go i.submit(context.WithoutCancel(ctx), i.group, replication.Request{Release: &reservation.Ticket})
		return reply, err
	}
	commitContext, cancel := i.limitStep(ctx, slowStepFactor, 0)
	defer cancel()
	start := time.Now()
	reply = i.submit(commitContext, i.group, replication.Request{Commit: i.decisions.CreateCommit(reservation, parts)})
	i.decisions.HandleCommitReply(reply)
	if reply.Outcome == replication.Done && i.shards.Count > 1 && !isUnplaced(reservation) {
		i.health.recordEntry(i.shard, true, time.Since(start))
	}
	return reply, nil
}

// prepareParts stages the rows that the shard may store or take as pending.
func (i *insertRun) prepareParts(ctx context.Context, reservation replication.Reply) ([]insertion.Part, replication.Reply, error) {
	if isUnplaced(reservation) && i.waitsForPlacement() {
		return nil, i.refuseDisplaced(), nil
	}
	round := i.startGrantRound(ctx, reservation)
	if !i.overlapsGrants {
		i.finishGrantRound(reservation, round)
		i.settleDisplaced(ctx, reservation, round)
		return i.buildAndStage(ctx, reservation, i.decisions.Select(reservation))
	}
	i.settleDisplaced(ctx, reservation, round)
	parts, refusal, err := i.buildAndStage(ctx, reservation, i.decisions.SelectUngranted(reservation))
	i.finishGrantRound(reservation, round)
	if err == nil && refusal.Outcome == replication.Done && len(i.decisions.ListDisplaced(reservation)) > 0 {
		i.overlapsGrants = false
		refusal = replication.Reply{Outcome: replication.Outdated, Code: errcode.TooManySimultaneousQueries, Message: "a block ID was not granted"}
	}
	return parts, refusal, err
}

func (i *insertRun) buildAndStage(
	ctx context.Context, reservation replication.Reply, selections []Selection,
) (staged []insertion.Part, refusal replication.Reply, err error) {
	if len(selections) == 0 {
		return nil, refusal, nil
	}
	offsets := make(map[int]int, len(selections))
	for position, selection := range selections {
		index := i.blockIndexes[selection.Block]
		selections[position].Block, offsets[index] = index, selection.Block
	}
	parts, release, err := i.Build(ctx, selections)
	if err != nil {
		return nil, refusal, err
	}
	for _, full := range reservation.FullPartitions {
		if slices.ContainsFunc(parts, func(part Part) bool { return part.PartitionID == full.ID }) {
			if release != nil {
				release()
			}
			return nil, replication.Reply{Outcome: replication.Refused, Code: errcode.TooManyParts, Message: full.Message}, nil
		}
	}
	request := &StageRequest{Table: i.group.Table, Ticket: reservation.Ticket}
	var sizeBytes int64
	for _, part := range parts {
		newPart := manifest.NewPart{Partition: part.PartitionID, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, SizeBytes: uint64(part.getSize())}
		request.Parts, request.BlockIDs = append(request.Parts, newPart), append(request.BlockIDs, i.Blocks[part.Blocks[0]].ID)
		staged = append(staged, insertion.Part{NewPart: newPart, Blocks: column.MapSlice(part.Blocks, func(index int) int { return offsets[index] })})
		sizeBytes += part.getSize()
	}
	ctx, cancel := i.limitStep(ctx, slowStepFactor, getTransferTime(sizeBytes, len(parts)))
	defer cancel()
	if err := i.stage(ctx, i.shard, request, parts, release); err != nil {
		refusal = replication.Reply{
			Outcome: replication.Refused, Code: errcode.TooFewLiveReplicas, Message: "fewer than two replicas stored the rows: " + err.Error(),
		}
	}
	return staged, refusal, nil
}
