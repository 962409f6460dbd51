package shard

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// The limits of one InsertRequest, which keep its log entry within one registry transaction.
const (
	MaxBlockCount = 2000
	MaxPartCount  = 4000
)

// minThrottledSaveTime covers the longest delay of a grant, and the write that follows it.
const minThrottledSaveTime = 6 * time.Second

// VersionPassed is the error code for an insert that was planned before the table's FenceVersion, or, with
// InsertRequest.IsVersionExact, before its version.
const VersionPassed = reservation.VersionPassed

// Block identifies one client insert.
type Block = manifest.Block

// Selection names a block whose rows have to be written.
type Selection = insertion.Selection

// Part is one built part: Data, or SizeBytes of File.
type Part struct {
	PartitionID  string
	RowCount     uint64
	AttemptIDSum uint64
	Blocks       []int // Indexes into InsertRequest.Blocks of the blocks that have rows in the part.
	Data         []byte
	File         io.ReaderAt
	SizeBytes    int64
}

// InsertRequest saves the rows of one or more client inserts as one log entry.
type InsertRequest struct {
	Table  *schema.Table
	Shard  int
	Blocks []Block
	Role   reservation.Role
	// IsVersionExact refuses the insert with the code VersionPassed if the group has logged DDL after
	// Table.Version. It is for an attempt that can outlive the answer to its client.
	IsVersionExact bool
	// PartitionIDs, which can repeat, are those of the rows. The leader refuses one that has too many parts before Build is called.
	PartitionIDs []string
	// IsThrottled makes the insert wait while the merges of one of PartitionIDs are behind.
	IsThrottled bool
	// IsBackfill makes it wait sooner, and also for a third replica that is behind.
	IsBackfill bool
	IsDelivery bool // From the insert queue.
	// UsesMergeReserve gives the parts the disk space of a delivery, and none of its other exceptions.
	UsesMergeReserve bool
	// Build returns one part for each partition of the selected rows. It is called again after a failover
	// or a race. release, which can be nil, runs when the parts are no longer read, possibly after Insert returns.
	Build func(ctx context.Context, selections []Selection) (parts []Part, release func(), err error)
}

// Outcome is the result for one block. Without Err, its rows are saved.
type Outcome struct {
	Duplicate bool
	Err       error
	// DetachedPartition is set with ErrDetached. See manifest.Verdict.
	DetachedPartition       string
	OtherDetachedPartitions []string
}

// The errors of a block that a commit has answered.
var (
	// ErrTokenConflict says that the shard has other rows under the block ID.
	ErrTokenConflict = errcode.New(errcode.IncorrectData, "insert_deduplication_token was already used for an insert with other values")
	// ErrOtherSeed says that the shard has rows under the block ID whose digests cannot be compared with those of the block.
	ErrOtherSeed = errcode.New(errcode.TableIsReadOnly, "the token is saved, but its digests have another key than those of this attempt; "+
		"a retry settles it, unless one string has served as insert_deduplication_token and as insert_fallback_token")
	// ErrDetached says that the shard has the rows, but that reads do not see them.
	ErrDetached = errors.New("these rows are saved already, but detached")
	// ErrMovedPartitions says that the shard has some of the rows, and cannot tell which. Nothing was written.
	ErrMovedPartitions = errcode.New(errcode.BadArguments, "an earlier attempt of this insert was saved and has lost some of its partitions, "+
		"but a default such as now() puts the rows of this attempt in other partitions; send the absent rows with a new insert_deduplication_token")
)

// insertRun is the state of one InsertRequest across its attempts.
type insertRun struct {
	*Client
	InsertRequest
	group     manifest.GroupID
	decisions *insertion.Insertion
	staged    []*stagedAttempt
}

// Insert returns one outcome for each block. It retries through a failover.
func (c *Client) Insert(ctx context.Context, request InsertRequest) []Outcome {
	i := &insertRun{
		Client: c, InsertRequest: request, group: manifest.GroupID{Table: request.Table.UUID, Shard: request.Shard},
		decisions: insertion.New(request.Blocks, request.Table.Version, request.IsVersionExact),
	}
	err := i.run(ctx)
	if err != nil && i.staged != nil && !i.decisions.IsUnknown() {
		c.unstage(ctx, request.Shard, i.staged)
	}
	outcomes := slices.Repeat([]Outcome{{Err: err}}, len(request.Blocks))
	for index := 0; index < len(outcomes) && err == nil; index++ {
		result := i.decisions.GetResult(index)
		if outcomes[index] = getOutcome(result); result.Kind == insertion.RefusedRange {
			outcomes[index].Err = stream.NewRefusalError(request.Table, request.Blocks[index].Stream, result.Range)
			if result.HasLostRows {
				outcomes[index].Err = stream.NewLostRowsError(request.Blocks[index].Stream, result.Range)
			}
		}
		if result.MayBeWritten {
			outcomes[index].Err = errcode.New(errcode.UnknownStatusOfInsert, "an earlier attempt may have been saved, and a retry settles it; the last one: %v", outcomes[index].Err)
		}
	}
	return outcomes
}

func getOutcome(result insertion.Result) Outcome {
	switch {
	case result.Kind == insertion.Conflict:
		return Outcome{Err: ErrTokenConflict}
	case result.Kind == insertion.OtherSeed:
		return Outcome{Err: ErrOtherSeed}
	case result.Kind == insertion.Moved:
		return Outcome{Err: ErrMovedPartitions}
	case result.Kind == insertion.Ambiguous && result.HasLostRows:
		return Outcome{Err: errIncompleteRetry}
	case result.Kind == insertion.Ambiguous:
		return Outcome{Err: errAmbiguousRetry}
	case result.Kind == insertion.Undecided:
		return Outcome{Err: errcode.New(errcode.TooManySimultaneousQueries, "a concurrent insert uses the same deduplication token")}
	case result.DetachedPartition != "":
		return Outcome{Err: errcode.New(errcode.BadArguments, "%w: run ATTACH PARTITION ID '%s', or use a new insert_deduplication_token to store them again",
			ErrDetached, manifest.GetTargetPartition(result.DetachedPartition)), DetachedPartition: result.DetachedPartition, OtherDetachedPartitions: result.OtherDetachedPartitions}
	}
	return Outcome{Duplicate: result.Kind == insertion.Duplicate}
}

func (i *insertRun) run(ctx context.Context) error {
	var firstFailureTime time.Time
	for {
		reply, err := i.attempt(ctx)
		if err == nil && reply.Outcome == replication.Done {
			return nil
		}
		if err == nil && i.waitForMerges(ctx, reply) {
			continue
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		}
		if err == nil && i.waitToRetry(ctx, reply, firstFailureTime, writeRetryWindow) {
			continue
		}
		if err != nil && !i.decisions.IsUnknown() {
			return err
		}
		if err != nil {
			reply.Message = err.Error()
		}
		if i.decisions.IsUnknown() {
			// After an append may have succeeded, the outcome is never "refused".
			reply.Outcome, reply.Code = replication.Unknown, errcode.UnknownStatusOfInsert
		}
		return i.getError(i.group, reply)
	}
}

// waitForMerges reports whether a reservation that the leader has postponed should be tried again, after its delay.
func (i *insertRun) waitForMerges(ctx context.Context, reply replication.Reply) bool {
	deadline, hasDeadline := ctx.Deadline()
	if reply.Delay <= 0 || !hasDeadline {
		return false
	}
	defer i.recordStage(insertstage.Merges, time.Now())
	delay := reply.Delay/2 + rand.N(reply.Delay)
	return time.Until(deadline) > delay+minThrottledSaveTime && wait.Sleep(ctx, delay)
}

// attempt reserves the block IDs, builds and stages the rows that are not saved yet, and commits.
func (i *insertRun) attempt(ctx context.Context) (replication.Reply, error) {
	reserve := i.decisions.Reserve()
	reserve.Role, reserve.IsBackfill = i.Role, i.IsBackfill
	reserve.Partitions, reserve.IsThrottled = slices.Compact(slices.Sorted(slices.Values(i.PartitionIDs))), i.IsThrottled
	startTime := time.Now()
	grant := i.submit(ctx, i.group, replication.Request{Reserve: reserve})
	i.recordStage(insertstage.Reserve, startTime)
	if grant.Outcome != replication.Done {
		return grant, nil
	}
	selections := i.decisions.Select(grant)
	if len(selections) == 0 {
		return i.commit(ctx, i.decisions.CreateCommit(grant, nil)), nil
	}
	stopRenewals := i.startRenewals(ctx, grant.Ticket)
	defer stopRenewals()
	staging := i.newStagedAttempt(i.group, grant.Ticket)
	staging.request.IsDelivery = i.IsDelivery || i.UsesMergeReserve
	parts, err := i.buildAndSend(ctx, grant, selections, staging)
	if err != nil {
		go i.releaseTicket(context.WithoutCancel(ctx), i.group, grant.Ticket, false)
		return replication.Reply{}, err
	}
	reply, err := i.commitStaged(ctx, grant, parts, staging)
	if err != nil {
		for _, node := range staging.nodes {
			i.startRouteCheck(node.Name)
		}
		go i.releaseTicket(context.WithoutCancel(ctx), i.group, grant.Ticket, true)
		return replication.Reply{Outcome: replication.Refused, Code: errcode.TooFewLiveReplicas, Message: "fewer than two replicas stored the rows: " + err.Error()}, nil
	}
	stopRenewals()
	defer i.recordStage(insertstage.ThirdReplica, time.Now())
	staging.trackPendingTransfers(i.IsBackfill)
	return reply, nil
}

// commitStaged fails if fewer than two replicas store the parts. Nothing has been logged then.
func (i *insertRun) commitStaged(ctx context.Context, grant replication.Reply, parts []insertion.Part, staging *stagedAttempt) (replication.Reply, error) {
	leader := grant.Ticket.Epoch.GetReplica()
	leaderState := i.getPendingTransfers(staging.nodes[leader].Name)
	for isEarly := grant.AcceptsEarlyCommit && leaderState.allowsEarlyCommit(); ; isEarly = false {
		startTime := time.Now()
		err := staging.waitForHolders(ctx, func() bool { return isEarly && staging.isLeaderNext(leader) })
		if i.recordStage(insertstage.Store, startTime); err != nil {
			return replication.Reply{}, err
		}
		commit := i.decisions.CreateCommit(grant, parts)
		if staging.holders.Len() < quorumSize {
			commit.Holders = staging.holders
		}
		if reply := i.commit(ctx, commit); !reply.LacksSecondCopy {
			return reply, nil
		}
		leaderState.lateCopyAt.Store(time.Now().UnixNano())
	}
}

func (i *insertRun) commit(ctx context.Context, commit *replication.Commit) replication.Reply {
	defer i.recordStage(insertstage.Commit, time.Now())
	commit.IsDelivery = i.IsDelivery
	reply := i.submit(ctx, i.group, replication.Request{Commit: commit})
	i.decisions.HandleCommitReply(reply)
	return reply
}

// buildAndSend waits for grant.Delay, builds the parts of selections, and starts their transfers.
func (i *insertRun) buildAndSend(ctx context.Context, grant replication.Reply, selections []Selection, staging *stagedAttempt) (staged []insertion.Part, err error) {
	startTime := time.Now()
	if grant.Delay > 0 && !wait.Sleep(ctx, grant.Delay) {
		return nil, ctx.Err()
	}
	i.recordStage(insertstage.Merges, startTime)
	startTime = time.Now()
	parts, release, err := i.Build(context.WithValue(ctx, prefixReporterKey{}, staging.sendPrefix), selections)
	i.recordStage(insertstage.Build, startTime)
	if staging.endPrefixes(err); err != nil {
		return nil, err
	}
	request := staging.request
	for _, part := range parts {
		newPart := manifest.NewPart{Partition: part.PartitionID, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, SizeBytes: uint64(part.getSize())}
		request.Parts, request.BlockIDs = append(request.Parts, newPart), append(request.BlockIDs, i.decisions.ChooseStagedID(grant, part.Blocks))
		staged = append(staged, insertion.Part{NewPart: newPart, Blocks: part.Blocks})
	}
	i.staged = append(i.staged, staging)
	staging.start(ctx, parts, release)
	return staged, nil
}

func (i *insertRun) recordStage(stage insertstage.Stage, startTime time.Time) {
	stage.Record(startTime, len(i.Blocks), i.IsBackfill)
}

// startRenewals keeps ticket valid until stop is called. A failed renewal needs no handling, because the commit checks the ticket.
func (i *insertRun) startRenewals(ctx context.Context, ticket manifest.Ticket) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(reservation.RenewalInterval, func() {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, reservation.RenewalInterval) {
			i.submit(context.WithoutCancel(ctx), i.group, replication.Request{Renew: &ticket})
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (p *Part) getSize() int64 {
	if p.File != nil {
		return p.SizeBytes
	}
	return int64(len(p.Data))
}
