package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	deliveryTimeout    = time.Minute
	deliveryRetryDelay = 200 * time.Millisecond
	maxParallelLookups = 32
	// deliveryTakeoverStep lets both followers try within the 10 s for which a query waits.
	deliveryTakeoverStep = 2 * time.Second
	// deliveryReportDelay keeps a failure out of the status while the followers try, and queries still wait.
	deliveryReportDelay = 10 * time.Second
	// standbyInterval separates the checks of a follower that does not deliver.
	standbyInterval = 500 * time.Millisecond
)

// Deliverer empties the insert queue of a group while this replica leads it, or by the rule of package takeover. Concurrent deliveries are
// safe, because the home deduplicates them. Package insertqueue makes its decisions.
type Deliverer struct {
	groupClient
	// The mutex guards the fields below. lastErrors has a key for each home with a running task.
	lastErrors map[int]error
	observed   manifest.Amount
}

// NewDeliverer returns a deliverer that ObserveState starts.
func NewDeliverer(config Config) *Deliverer {
	return &Deliverer{groupClient: groupClient{config}, lastErrors: map[int]error{}}
}

// ObserveState starts a task for each home with queued inserts. It runs under the mutex.
func (d *Deliverer) ObserveState() {
	queued := d.Machine.Inventory().GetTotals().Queued
	if queued == d.observed {
		return
	}
	d.observed = queued
	for _, home := range insertqueue.ListHomes(d.Machine.Manifest()) {
		if _, isRunning := d.lastErrors[home]; !isRunning {
			d.lastErrors[home] = nil
			d.Group.StartTask(func(ctx context.Context) { d.deliverBacklog(ctx, home) })
		}
	}
}

// GetError returns why the last delivery to home has failed, or nil. It runs under the mutex.
func (d *Deliverer) GetError(home int) error { return d.lastErrors[home] }

// deliverBacklog returns when nothing is queued for home.
func (d *Deliverer) deliverBacklog(ctx context.Context, home int) {
	var takeoverClock takeover.Clock[uint64]
	var failedIndex uint64 // The oldest queued entry at the last attempt, if that has failed.
	for hasDelivered := false; ctx.Err() == nil; {
		oldestIndex, rank := d.observeBacklog(home)
		if oldestIndex == 0 {
			return
		}
		if rank != 0 || oldestIndex != failedIndex {
			d.ReportDelivery(home, nil)
		}
		stallTime := takeoverClock.Observe(oldestIndex, time.Now())
		if !hasDelivered && !rank.IsDue(stallTime, deliveryTakeoverStep) {
			d.waitForLeadership(ctx)
			continue
		}
		var err error
		hasDelivered, err = d.deliverOldest(ctx, home, rank == 0, failedIndex != 0)
		d.recordResult(home, err)
		if failedIndex = 0; err != nil {
			failedIndex = oldestIndex
		}
		if rank != 0 && !hasDelivered {
			takeoverClock.Restart(time.Now())
		} else if rank == 0 && stallTime > deliveryReportDelay {
			d.ReportDelivery(home, err)
		}
		if !hasDelivered {
			wait.Sleep(ctx, deliveryRetryDelay)
		}
	}
}

// observeBacklog returns the index of the oldest entry that is queued for home. With 0, the task of home has ended.
func (d *Deliverer) observeBacklog(home int) (oldestIndex uint64, rank takeover.Rank) {
	d.Group.RunLocked(func() {
		status := d.Machine.GetStatus()
		if rank = takeover.GetShardRank(d.Replica, status.Leader); rank == 0 && !status.IsLeader {
			rank = takeover.NoRank
		}
		if oldestIndex = insertqueue.FindOldestIndex(d.Machine.Manifest(), home); oldestIndex == 0 {
			delete(d.lastErrors, home)
		}
	})
	if oldestIndex == 0 {
		d.ReportDelivery(home, nil)
	}
	return oldestIndex, rank
}

// waitForLeadership returns after standbyInterval, or once this replica leads.
func (d *Deliverer) waitForLeadership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, standbyInterval)
	defer cancel()
	_ = d.Group.WaitUntil(ctx, func() bool { return d.Machine.GetStatus().IsLeader }) // The caller checks again in both cases.
}

func (d *Deliverer) recordResult(home int, err error) {
	d.Group.RunLocked(func() {
		if err != nil && d.lastErrors[home] == nil {
			d.Logger.Warn("queued inserts wait for their home shard", "home", home, "error", err)
		}
		d.lastErrors[home] = err
	})
}

// deliverOldest runs the next deliveries to home. It returns false and no error if the replica can deliver nothing now.
func (d *Deliverer) deliverOldest(ctx context.Context, home int, isLeader, hasFailed bool) (hasDelivered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	if hasFailed || !isLeader {
		if err := d.Shards.CheckLeader(manifest.GroupID{Table: d.ID.Table, Shard: home}); err != nil { // An insert would ask a dead shard fifty times a second.
			return false, err
		}
	}
	var position manifest.Position
	if !isLeader {
		if position, err = d.confirmHistory(ctx); err != nil {
			return false, err
		}
	}
	var runs []*deliveryRun
	d.Group.RunLocked(func() {
		if isLeader && d.Machine.GetStatus().IsLeader || !isLeader && d.Machine.Manifest().Contains(position) {
			runs = d.planRuns(home)
		}
	})
	if runs == nil {
		return false, nil
	}
	err = cmp.Or(wait.RunAll(len(runs), len(runs), func(index int) error {
		defer d.Files.Unpin(runs[index].files)
		return runs[index].deliver(ctx)
	})...)
	return err == nil, err
}

// confirmHistory returns a position that the leader has confirmed, and this follower has applied. A follower that is behind, or on an
// abandoned branch, has queued inserts that the group no longer has.
func (d *Deliverer) confirmHistory(ctx context.Context) (manifest.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTakeoverStep)
	defer cancel()
	position, err := d.Shards.ReadPosition(ctx, d.ID)
	if err == nil {
		err = d.Group.WaitUntil(ctx, func() bool { return d.Machine.Manifest().Contains(position) })
	}
	if err != nil {
		return position, fmt.Errorf("confirm the queue with its leader: %w", err)
	}
	return position, nil
}

// deliveryRun performs the I/O of one insertqueue.Plan.
type deliveryRun struct {
	*replayer
	plan   insertqueue.Plan
	files  []inventory.File
	pinned []*part.File
	// askedShards can have taken an insert, or have had it before.
	askedShards map[int]bool
}

// planRuns runs under the mutex. It returns nil if the replica can deliver nothing now.
func (d *Deliverer) planRuns(home int) (runs []*deliveryRun) {
	readableIndex, err := d.Machine.GetReadableIndex()
	table, _ := d.Group.GetTable()
	if err != nil || table == nil || table.Version != d.Machine.Manifest().Version {
		return nil
	}
	for _, plan := range insertqueue.PlanDeliveries(d.Machine.Manifest(), home, readableIndex, insertqueue.GetDeliveryConcurrency(table.ShardCount)) {
		run := &deliveryRun{replayer: d.createReplayer(), plan: plan}
		run.isDelivery = true
		for _, queued := range plan.Parts {
			run.files = append(run.files, d.Machine.Inventory().ListServedIn(queued)...)
		}
		run.pinned, runs = d.Files.Pin(run.files), append(runs, run)
	}
	return runs
}

func (r *deliveryRun) deliver(ctx context.Context) error {
	err := r.writeInserts(ctx)
	if errors.Is(err, part.ErrCorrupt) {
		for _, handle := range r.pinned {
			r.group.logFailure("verify a queued part", r.group.Files.Verify(ctx, handle, nil))
		}
	}
	return err
}

// writeInserts writes each insert to its home, or else to the rejected partitions, and then removes the parts.
func (r *deliveryRun) writeInserts(ctx context.Context) error {
	var files []*replay.File
	for _, handle := range r.pinned {
		file, err := r.describeFile(ctx, handle)
		if err != nil {
			return err
		}
		r.handles[file], file.Partition, files = handle, manifest.GetTargetPartition(file.Partition), append(files, file)
	}
	dequeue := &replication.Dequeue{Dequeue: manifest.Dequeue{Parts: r.plan.Parts}, PlannedAt: r.plan.Position}
	r.askedShards = map[int]bool{}
	err := replay.ScanBatches(files, func(batch replay.Batch) error {
		indexesByHome := map[int][]int{}
		for index, block := range batch.Blocks {
			home := r.findHomes(block).Present
			indexesByHome[home] = append(indexesByHome[home], index)
		}
		var rejected []int
		for _, home := range slices.Sorted(maps.Keys(indexesByHome)) {
			refused, err := r.writeToHome(ctx, batch, indexesByHome[home], home)
			if err != nil {
				return err
			}
			rejected = append(rejected, refused...)
		}
		return r.keepRejected(ctx, batch, rejected)
	})
	if err != nil {
		return err
	}
	for shardNumber := range r.askedShards {
		position, err := r.group.Shards.ReadPosition(ctx, manifest.GroupID{Table: r.table.UUID, Shard: shardNumber})
		if err != nil {
			return err
		}
		dequeue.Deliveries = manifest.AddDeliveries(dequeue.Deliveries, []manifest.Delivery{{Shard: shardNumber, Position: position}})
	}
	position, err := r.group.Shards.Dequeue(ctx, r.group.ID, dequeue)
	if err != nil {
		return err
	}
	return r.group.Group.WaitUntil(ctx, func() bool {
		return r.group.Machine.Manifest().Index() >= position.Index || r.group.Machine.GetStatus().Leader < 0
	})
}

func (r *deliveryRun) findHomes(queued manifest.Block) growth.Homes {
	return growth.FindHomes(r.table, insertqueue.MaskID(queued.ID))
}

var errLookupsNeeded = errors.New("a token has former homes that can have its insert")

// writeToHome is writeBlocks for inserts with the same present home. It looks for a moved token in its former homes, after that home has
// reported a SalvageLookupTicket, and writes only while it reports the same. Package growth has the rules.
func (r *deliveryRun) writeToHome(ctx context.Context, batch replay.Batch, indexes []int, home int) (rejected []int, err error) {
	var lookupTicket *manifest.Ticket
	for indexes != nil {
		var reportedTicket manifest.Ticket
		r.askedShards[home] = true
		refused, err := r.writeBlocks(ctx, batch, indexes, home, replay.Home, func(index int, selection shard.Selection) (bool, error) {
			reportedTicket = selection.SalvageLookupTicket
			if len(selection.SavedPartitions) == 0 && r.findHomes(batch.Blocks[index]).Former != nil && (lookupTicket == nil || *lookupTicket != reportedTicket) {
				return false, errLookupsNeeded
			}
			return true, nil
		})
		if !errors.Is(err, errLookupsNeeded) {
			return append(rejected, refused...), err
		}
		lookupTicket = &reportedTicket
		if indexes, refused, err = r.askFormerHomes(ctx, batch, indexes); err != nil {
			return nil, err
		}
		rejected = append(rejected, refused...)
	}
	return rejected, nil
}

// askFormerHomes returns as absent those of indexes that no former home decides. It completes an insert that one has in part.
func (r *deliveryRun) askFormerHomes(ctx context.Context, batch replay.Batch, indexes []int) (absent, rejected []int, err error) {
	decidingShards, outcomes := make([]int, len(indexes)), make([]shard.Outcome, len(indexes))
	wait.RunAll(maxParallelLookups, len(indexes), func(offset int) error {
		queued := batch.Blocks[indexes[offset]]
		decidingShards[offset], outcomes[offset] = r.group.Shards.LookUpFormerHomes(ctx, r.table, replay.Home.ConvertBlock(queued), r.findHomes(queued).Former)
		return nil
	})
	for offset, index := range indexes {
		formerHome, err := decidingShards[offset], outcomes[offset].Err
		if formerHome == 0 {
			absent = append(absent, index)
			continue
		}
		var refused []int
		if r.askedShards[formerHome] = true; errors.Is(err, shard.ErrIncompleteInFormerHome) {
			refused, err = r.writeBlocks(ctx, batch, []int{index}, formerHome, replay.Home, func(_ int, selection shard.Selection) (bool, error) {
				if !growth.HasBegun(selection) {
					return false, errLookupsNeeded
				}
				return growth.MayWriteInFormerHome(selection), nil
			})
		}
		if errors.Is(err, shard.ErrOtherSeed) {
			err = r.compareHashes(ctx, replay.Home.ConvertBlock(batch.Blocks[index]), formerHome)
		}
		if refused != nil || isConflict(err) {
			rejected = append(rejected, index)
		} else if err != nil && !errors.Is(err, shard.ErrDetached) {
			return nil, nil, err
		}
	}
	return absent, rejected, nil
}

// compareHashes returns nil if a shard has all rows of block, and shard.ErrOtherSeed if it lacks some. The node that has queued the insert
// could not ask for the seed of its record, as after a RESTORE in another cluster, and the input is gone. So only the hashes can be compared.
func (r *deliveryRun) compareHashes(ctx context.Context, block manifest.Block, shardNumber int) error {
	block.Keys.ValueDigest, block.Keys.InputDigest, block.Keys.DigestSeed = schema.Digest{}, schema.Digest{}, 0
	return r.group.Shards.Insert(ctx, shard.InsertRequest{
		Table: r.table, Shard: shardNumber, Blocks: []manifest.Block{block}, IsVersionExact: true, IsDelivery: true,
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) {
			return nil, nil, shard.ErrOtherSeed
		},
	})[0].Err
}

func isConflict(err error) bool {
	return errors.Is(err, shard.ErrTokenConflict) || errors.Is(err, shard.ErrOtherSeed) || errors.Is(err, shard.ErrMovedPartitions)
}

// writeBlocks saves the blocks of batch with the ascending indexes as one entry of a shard. It returns those that are refused for good,
// by the shard or by mayWrite, which can be nil.
func (r *deliveryRun) writeBlocks(ctx context.Context, batch replay.Batch, indexes []int, shardNumber int, target replay.Destination,
	mayWrite func(index int, selection shard.Selection) (bool, error),
) (refused []int, err error) {
	request := shard.InsertRequest{Table: r.table, Shard: shardNumber, IsVersionExact: true, IsThrottled: true, IsBackfill: r.plan.IsBackfill, IsDelivery: true}
	for _, index := range indexes {
		request.Blocks = append(request.Blocks, target.ConvertBlock(batch.Blocks[index]))
		for _, source := range batch.Sources[index] {
			request.PartitionIDs = append(request.PartitionIDs, target.ConvertPartition(source.Partition))
		}
	}
	r.mergeOptions.Shard, r.mergeOptions.ConvertPartitionID = shardNumber, target.ConvertPartition
	r.mergeOptions.ConvertBlockID = func(insert part.Insert) schema.BlockID { return target.ConvertBlock(GetBlock(insert)).ID }
	isOmitted := make([]bool, len(indexes))
	request.Build = func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
		var selected []shard.Selection
		for _, selection := range selections {
			rows, isKnown := replay.SelectQueuedRows(selection)
			if mayWrite != nil {
				isAllowed, err := mayWrite(indexes[selection.Block], selection)
				if err != nil {
					return nil, nil, err
				}
				isKnown = isKnown && isAllowed
			}
			if isOmitted[selection.Block], rows.Block = !isKnown, indexes[selection.Block]; isKnown {
				selected = append(selected, rows)
			}
		}
		parts, release, err := r.buildParts(ctx, batch.PlanParts(selected), r.plan.Version)
		for _, built := range parts {
			for position, index := range built.Blocks {
				built.Blocks[position], _ = slices.BinarySearch(indexes, index)
			}
		}
		return parts, release, err
	}
	for offset, outcome := range r.group.Shards.Insert(ctx, request) {
		if errors.Is(outcome.Err, shard.ErrOtherSeed) && target == replay.Home {
			outcome.Err = r.compareHashes(ctx, request.Blocks[offset], shardNumber)
		}
		switch {
		case isConflict(outcome.Err), isOmitted[offset] && (outcome.Err == nil || errors.Is(outcome.Err, shard.ErrDetached)):
			refused = append(refused, indexes[offset])
		case outcome.Err != nil && !errors.Is(outcome.Err, shard.ErrDetached):
			return nil, outcome.Err
		}
	}
	return refused, nil
}

func (r *deliveryRun) keepRejected(ctx context.Context, batch replay.Batch, indexes []int) error {
	if indexes == nil {
		return nil
	}
	r.group.Logger.Error("the home of queued inserts has their tokens with other values, so they are kept as rejected", "count", len(indexes))
	refused, err := r.writeBlocks(ctx, batch, slices.Sorted(slices.Values(indexes)), r.group.ID.Shard, replay.Rejected, nil)
	if refused != nil {
		return errcode.New(errcode.LogicalError, "%d rejected inserts conflict with each other", len(refused))
	}
	return err
}
