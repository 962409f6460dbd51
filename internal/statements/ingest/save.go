package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
)

// partBuilder is shard.InsertRequest.Build for the blocks of requests.
type partBuilder func(ctx context.Context, requests []*commitRequest, selections []shard.Selection) ([]shard.Part, func(), error)

// errWindowPassed marks a request whose own earlier attempt may have left the deduplication window.
var errWindowPassed = errors.New("the deduplication window passed between two attempts")

// saveBatch saves requests, which have the same queueKey, and sets their outcomes.
func (s *Service) saveBatch(requests []*commitRequest) {
	first := requests[0]
	timeout := first.getRemainingTime()
	for _, request := range requests {
		timeout = min(timeout, request.getRemainingTime())
	}
	// No client's disconnection may cancel the inserts of the others.
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	build := func(ctx context.Context, requests []*commitRequest, selections []shard.Selection) ([]shard.Part, func(), error) {
		worker := s.scheduler.NewTask(first.lane.getClass(first.priority), first.deadline).NewWorker()
		if worker.Acquire(ctx) != nil {
			return nil, nil, refuseForOverload("no CPU slot became free within %v", timeout.Round(time.Second))
		}
		defer worker.Release()
		if requests[0] == first { // The repeated requests run concurrently.
			defer func(startTime time.Time) { first.buildTime = time.Since(startTime) }(time.Now())
		}
		return s.buildParts(ctx, requests, selections)
	}
	// An entry has one verdict for each block ID, and a request must not get that of another which was left out.
	hasBlockID := make(map[schema.BlockID]bool, len(requests))
	var distinct, repeated []*commitRequest
	for _, request := range requests {
		ids := request.GetBlock().ListIDs() // Two attempts can share only an alias or a request ID.
		if slices.ContainsFunc(ids, func(id schema.BlockID) bool { return hasBlockID[id] }) {
			repeated = append(repeated, request)
			continue
		}
		distinct = append(distinct, request)
		for _, id := range ids {
			hasBlockID[id] = true
		}
	}
	s.saveRequests(ctx, distinct, build)
	var repeats sync.WaitGroup
	for _, request := range repeated {
		repeats.Go(func() { s.saveRequests(ctx, []*commitRequest{request}, build) })
	}
	repeats.Wait()
}

// saveRequests sets the outcomes of requests, which have the same table and shard, and distinct block IDs.
func (s *Service) saveRequests(ctx context.Context, requests []*commitRequest, build partBuilder) {
	blocks := make([]shard.Block, len(requests))
	var partitionIDs []string
	isThrottled := slices.ContainsFunc(requests, func(request *commitRequest) bool { return request.isThrottled })
	for index, request := range requests {
		blocks[index] = request.GetBlock()
		for _, partition := range request.partitions {
			partitionIDs = append(partitionIDs, partition.id)
		}
	}
	exclusions := make([]error, len(requests)) // Why an attempt left out the rows of a request.
	mayBeWritten := make([]bool, len(requests))
	var lastSelections []shard.Selection
	isExact := slices.ContainsFunc(requests, func(request *commitRequest) bool { return request.isVersionExact() })
	outcomes := s.config.Shards.Insert(ctx, shard.InsertRequest{
		Table: requests[0].Table, Shard: requests[0].Shard, Blocks: blocks, PartitionIDs: partitionIDs, IsThrottled: isThrottled,
		IsVersionExact:   isExact || requests[0].Table.Rollups != nil, // Views divide the inserts by version.
		IsBackfill:       requests[0].lane.isBulk,
		UsesMergeReserve: slices.ContainsFunc(requests, func(request *commitRequest) bool { return request.usesMergeReserve }),
		Build: func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			lastSelections = selections
			for _, request := range requests {
				request.rowsMutex.Lock()
				defer request.rowsMutex.Unlock()
			}
			return build(ctx, requests, slices.DeleteFunc(slices.Clone(selections), func(selection shard.Selection) bool {
				exclusions[selection.Block] = requests[selection.Block].acceptSelection(selection)
				mayBeWritten[selection.Block] = selection.MayBeWritten
				return exclusions[selection.Block] != nil
			}))
		},
	})
	var remaining []*commitRequest
	for index, request := range requests {
		mayBeSaved := errors.Is(request.err, errWindowPassed)
		request.outcome = outcome{isDuplicate: outcomes[index].Duplicate && !mayBeSaved, err: outcomes[index].Err}
		if request.err == nil && exclusions[index] != nil {
			request.outcome = outcome{err: exclusions[index]}
		}
		switch {
		case errors.Is(request.err, errOnlyExpiredRows):
			request.outcome = outcome{isDuplicate: !mayBeSaved && !mayBeWritten[index]}
		case request.err != nil && (mayBeSaved || mayBeWritten[index] && outcomes[index].Err == nil && !errors.Is(request.err, errWindowPassed)):
			request.err = errcode.New(errcode.UnknownStatusOfInsert, "the insert may have been saved: %v", request.err)
		case errors.Is(request.err, errWindowPassed):
			request.Window, remaining = manifest.Window{}, append(remaining, request) // The next attempt names its generation.
		case errcode.Is(request.err, errcode.TooFewLiveReplicas) && len(lastSelections) > 0 &&
			!slices.ContainsFunc(lastSelections, func(selection shard.Selection) bool { return selection.Block == index }):
			remaining = append(remaining, request) // A duplicate does not depend on the staging of the other requests.
		case isExact && !request.isForwarded && !request.isQueued() && errcode.Is(request.err, shard.VersionPassed):
			remaining = append(remaining, request)
		}
	}
	s.reportFailedStaging(requests, lastSelections)
	if len(remaining) > 0 {
		s.saveRequests(ctx, remaining, build)
	}
}

// isVersionExact reports whether another attempt of the same client request may have saved the rows. A drop forgets their block ID.
// It also holds for a queued insert, which insertqueue.CanQueuePartition has admitted at one version.
func (r *commitRequest) isVersionExact() bool {
	return r.isForwarded || r.isQueued() || errors.Is(r.err, errWindowPassed)
}

// acceptSelection returns nil if the rows are to be written. It runs after the reservation: a DROP PARTITION that follows
// the client's retry on another node either precedes this check of the connection, or makes the commit fail.
func (r *commitRequest) acceptSelection(selection shard.Selection) error {
	switch {
	case r.isAbandoned:
		return errBypassed
	case r.isVersionChecked && selection.TableVersion > r.Table.Version: // IsVersionExact would also discard the parts for DDL during their build.
		return errcode.New(shard.VersionPassed, "the insert was checked at table version %d, and the shard is at version %d", r.Table.Version, selection.TableVersion)
	case selection.MayBeWritten && selection.Generation != r.Generation:
		return errWindowPassed
	case r.isForwarded && selection.Generation > 0:
		return errForwardAfterWindow
	case len(selection.SavedPartitions) == 0 && r.HasOutdatedLookups(selection.SalvageLookupTicket), r.IsInFormerHome && !growth.HasBegun(selection):
		return contentid.ErrLookupsOutdated
	case r.Table.IsRollupSource() && slices.ContainsFunc(r.partitions, func(partition *partitionRows) bool {
		return r.Table.Seal.Contains(manifest.GetTargetPartition(partition.id))
	}):
		return errcode.New(errcode.TableIsReadOnly, "a partition of the insert is being dropped or detached; retry the insert")
	}
	if err := cmp.Or(r.checkRepeat(selection), r.newRowsError); err != nil {
		return err
	}
	if r.IsInFormerHome && !growth.MayWriteInFormerHome(selection) {
		return errExpiredInFormerHome
	}
	r.Generation, r.Keys.OriginID, r.isSelected = selection.Generation, selection.OriginID, true
	return clientconn.Check(r.ctx)
}
