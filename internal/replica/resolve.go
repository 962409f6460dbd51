package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	resolveRetryDelay  = 100 * time.Millisecond
	resolveLogInterval = 10 * time.Second
)

// resolver offers a leader's pending inserts to their owners, and removes those that an owner has acknowledged.
type resolver struct {
	*group
	epoch manifest.Epoch
	known map[inventory.File]*pendingFile // They are pinned.
}

// pendingFile is a part of a pending partition.
type pendingFile struct {
	handle *part.File
	// unresolved has the inserts that no owner has acknowledged. It is nil until the file has been read.
	unresolved *replay.File
}

// startResolver runs under the mutex.
func (g *group) startResolver() {
	if g.isResolving || g.table == nil || !g.machine.HasPendingWork() {
		return
	}
	g.isResolving = true
	r := &resolver{group: g, known: map[inventory.File]*pendingFile{}}
	_, r.epoch = g.machine.GetPlacementTask()
	g.tasks.start(r.run)
}

func (r *resolver) run(ctx context.Context) {
	for loggedAt := time.Now(); ctx.Err() == nil; {
		var work replication.PendingWork
		var replayer *replayer
		r.runLocked(func() { work, replayer = r.takeWork(), r.createReplayer() })
		if len(work.Files) == 0 || replayer.table == nil {
			break
		}
		err := r.resolveFiles(ctx, work, replayer)
		if time.Since(loggedAt) > resolveLogInterval {
			r.logger.Warn("pending inserts are slow to resolve", "parts", len(work.Files), "seconds", time.Since(loggedAt).Seconds(), "error", err)
		}
		if err == nil || time.Since(loggedAt) > resolveLogInterval {
			loggedAt = time.Now()
		}
		r.runLocked(func() { r.resolveError = err })
		if err != nil {
			wait.Sleep(ctx, resolveRetryDelay+time.Duration(len(work.Files))*20*time.Microsecond) // A round visits every file.
		}
	}
	r.enqueueEvent(func() {
		r.files.unpin(slices.Collect(maps.Keys(r.known)))
		r.isResolving, r.resolveError = false, nil
	})
}

// takeWork makes known have exactly the pending files. It runs under the mutex.
func (r *resolver) takeWork() replication.PendingWork {
	work := r.machine.GetPendingWork()
	if work.Epoch != r.epoch {
		return replication.PendingWork{}
	}
	removed := maps.Clone(r.known)
	for _, file := range work.Files {
		delete(removed, file)
		if r.known[file] == nil {
			r.known[file] = &pendingFile{handle: r.files.pin([]inventory.File{file})[0]}
		}
	}
	for file := range removed {
		delete(r.known, file)
		r.files.unpin([]inventory.File{file})
	}
	return work
}

func (r *resolver) resolveFiles(ctx context.Context, work replication.PendingWork, replayer *replayer) error {
	// The parts that remain are those that no drop up to this version has removed.
	replayer.isVersionExact, replayer.proposedOwner = true, replayer.shards.ChooseShard(replayer.table)
	files := make([]*replay.File, len(work.Files))
	for index, name := range work.Files {
		file := r.known[name]
		if file.unresolved == nil {
			unresolved, err := replayer.readFile(ctx, file.handle)
			if errors.Is(err, part.ErrCorrupt) {
				r.reportCorrupt(file.handle, err)
			}
			if err != nil {
				return err
			}
			file.unresolved = unresolved
		}
		files[index], replayer.handles[file.unresolved] = file.unresolved, file.handle
	}
	err := r.offerInserts(ctx, files, replayer)
	request := work.PlanRemoval(func(file inventory.File) bool { return len(r.known[file].unresolved.Inserts) == 0 })
	if request == nil {
		return err
	}
	reply, submitError := r.submit(ctx, request)
	if submitError == nil && reply.Outcome != replication.Done {
		submitError = errors.New(reply.Message)
	}
	return cmp.Or(err, submitError)
}

// offerInserts deletes from files each insert that is resolved, and returns why any other is not.
func (r *resolver) offerInserts(ctx context.Context, files []*replay.File, replayer *replayer) (err error) {
	shards, hasFailed := manifest.GetShardLayout(replayer.table), map[int]bool{}
	for home := 1; home <= shards.HomeCount; home++ {
		hasFailed[home] = replayer.shards.HasFailed(manifest.GroupID{Table: r.id.Table, Shard: home})
	}
	batches, planError := replayer.planBatches(files, func(block manifest.Block) bool {
		home := shards.GetHome(block.RoutingID)
		if hasFailed[home] && err == nil {
			err = fmt.Errorf("shard %d, which remembers their block IDs, is unavailable", home)
		}
		return !hasFailed[home]
	})
	err = cmp.Or(planError, err)
	isResolved := map[manifest.Block]bool{}
	for _, batch := range batches {
		for index, outcome := range replayer.replayBatch(ctx, batch) {
			if errors.Is(outcome.Err, shard.ErrTokenConflict) {
				outcome.Err = replayer.keepConflicting(ctx, batch, index)
			}
			isResolved[batch.Blocks[index]], err = outcome.Err == nil, cmp.Or(outcome.Err, err)
		}
	}
	for _, file := range files {
		file.Inserts = slices.DeleteFunc(file.Inserts, func(insert replay.Insert) bool { return isResolved[insert.Block] })
		if errors.Is(err, part.ErrCorrupt) {
			r.files.logFailure("verify a pending part", r.verifyFile(ctx, replayer.handles[file], nil))
		}
	}
	return err
}
