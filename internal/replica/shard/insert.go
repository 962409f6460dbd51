package shard

import (
	"context"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// The limits of one InsertRequest, which keep its log entry within one registry transaction.
const (
	MaxBlockCount = 2000
	MaxPartCount  = 2000
)

// VersionPassed is the error code for InsertRequest.IsVersionExact.
const VersionPassed = replication.VersionPassed

// Block identifies one client insert.
type Block = replication.Block

// Selection names a block whose rows have to be written.
type Selection struct {
	Block           int      // Index into InsertRequest.Blocks.
	SavedPartitions []string // Their rows are left out.
}

// Part is one built part: Data, or SizeBytes of File.
type Part struct {
	PartitionID  string
	RowCount     uint64
	AttemptIDSum uint64
	Blocks       []int // Indexes into InsertRequest.Blocks of the blocks that have rows in the part.
	Data         []byte
	File         io.ReaderAt
	SizeBytes    int64
	// DropFloor, if not 0, marks salvaged rows. See replication.Commit.
	DropFloor uint64
}

// InsertRequest saves the rows of one or more client inserts as one log entry.
type InsertRequest struct {
	Table  *schema.Table
	Shard  int
	Blocks []Block
	// IsVersionExact refuses the insert with the code VersionPassed if the group has logged DDL after
	// Table.Version. It is for an attempt that can outlive the answer to its client.
	IsVersionExact bool
	// Build returns one part for each partition of the selected rows. It is called again after a failover
	// or a race. release, which can be nil, runs when the parts are no longer read, possibly after Insert returns.
	Build func(ctx context.Context, selections []Selection) (parts []Part, release func(), err error)
}

// Outcome is the result for one block. Without Err, its rows are saved.
type Outcome struct {
	Duplicate bool
	Err       error
}

// insertion is the state of one InsertRequest across its attempts.
type insertion struct {
	*Client
	InsertRequest
	group    manifest.GroupID
	distinct []int // The first block with each ID.
	outcomes []Outcome
	// mayBeWritten marks the blocks of attempts whose outcome is unknown.
	mayBeWritten []bool
	isUnknown    bool
}

// Insert returns one outcome for each block. It retries through a failover.
func (c *Client) Insert(ctx context.Context, request InsertRequest) []Outcome {
	i := &insertion{
		Client: c, InsertRequest: request, group: manifest.GroupID{Table: request.Table.UUID, Shard: request.Shard},
		outcomes: make([]Outcome, len(request.Blocks)), mayBeWritten: make([]bool, len(request.Blocks)),
	}
	firstIndexes := make(map[schema.BlockID]int, len(request.Blocks))
	for index, block := range request.Blocks {
		if _, isRepeated := firstIndexes[block.ID]; !isRepeated {
			firstIndexes[block.ID], i.distinct = index, append(i.distinct, index)
		}
	}
	if err := i.run(ctx); err != nil {
		for index := range i.outcomes {
			i.outcomes[index] = Outcome{Err: err}
		}
		return i.outcomes
	}
	for index, block := range request.Blocks {
		switch first := firstIndexes[block.ID]; {
		case first == index:
		case block.ContentHash == request.Blocks[first].ContentHash:
			i.outcomes[index] = Outcome{Duplicate: i.outcomes[first].Err == nil, Err: i.outcomes[first].Err}
		case i.outcomes[first].Err == nil:
			i.outcomes[index].Err = getConflictError()
		default:
			i.outcomes[index].Err = errcode.New(errcode.TooManySimultaneousQueries, "a concurrent insert uses the same deduplication token")
		}
	}
	return i.outcomes
}

func getConflictError() error {
	return errcode.New(errcode.IncorrectData, "insert_deduplication_token was already used for an insert with other values")
}

func (i *insertion) run(ctx context.Context) error {
	var deadline time.Time
	for {
		reply, err := i.attempt(ctx)
		if err == nil && reply.Outcome == replication.Done {
			return nil
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(writeRetryWindow)
		}
		if err == nil && i.waitToRetry(ctx, i.group, reply, deadline) {
			continue
		}
		if err != nil && !i.isUnknown {
			return err
		}
		if err != nil {
			reply.Message = err.Error()
		}
		if i.isUnknown {
			// After an append may have succeeded, the outcome is never "refused".
			reply.Outcome, reply.Code = replication.Unknown, errcode.UnknownStatusOfInsert
		}
		return i.getError(i.group, reply)
	}
}

// attempt reserves the block IDs, builds and stages the rows that are not saved yet, and commits.
func (i *insertion) attempt(ctx context.Context) (replication.Reply, error) {
	reserve := &replication.Reserve{TableVersion: i.Table.Version, IsVersionExact: i.IsVersionExact, Blocks: make([]Block, len(i.distinct))}
	for offset, index := range i.distinct {
		reserve.Blocks[offset] = i.Blocks[index]
	}
	reservation := i.submit(ctx, i.group, replication.Request{Reserve: reserve})
	if reservation.Outcome != replication.Done {
		return reservation, nil
	}
	var selections []Selection
	for offset, verdict := range reservation.Verdicts {
		if verdict.Kind == manifest.NewBlock || verdict.Kind == manifest.PartialBlock {
			selections = append(selections, Selection{Block: i.distinct[offset], SavedPartitions: verdict.SavedPartitions})
		}
	}
	commit := &replication.Commit{Ticket: reservation.Ticket}
	partsOfBlock := make([][]int, len(i.Blocks))
	if len(selections) > 0 {
		if reply, err := i.buildAndStage(ctx, selections, commit, partsOfBlock); err != nil || reply.Outcome != replication.Done {
			go i.submit(context.WithoutCancel(ctx), i.group, replication.Request{Release: &reservation.Ticket})
			return reply, err
		}
	}
	for offset, index := range i.distinct {
		block := i.Blocks[index]
		switch kind := reservation.Verdicts[offset].Kind; {
		case len(partsOfBlock[index]) > 0:
			commit.Insert.Blocks = append(commit.Insert.Blocks, manifest.InsertedBlock{
				ID: block.ID, ContentHash: block.ContentHash, Parts: partsOfBlock[index], PartitionCount: block.PartitionCount,
			})
			i.outcomes[index] = Outcome{}
		case kind == manifest.ConflictBlock:
			i.outcomes[index] = Outcome{Err: getConflictError()}
		case kind == manifest.NewBlock:
			i.outcomes[index] = Outcome{} // It has no rows.
		default:
			i.outcomes[index] = Outcome{Duplicate: !i.mayBeWritten[index]}
		}
	}
	reply := i.submit(ctx, i.group, replication.Request{Commit: commit})
	if reply.Outcome == replication.Unknown {
		i.isUnknown = true
		for index, parts := range partsOfBlock {
			i.mayBeWritten[index] = i.mayBeWritten[index] || len(parts) > 0
		}
	}
	return reply, nil
}

func (i *insertion) buildAndStage(ctx context.Context, selections []Selection, commit *replication.Commit, partsOfBlock [][]int) (replication.Reply, error) {
	parts, release, err := i.Build(ctx, selections)
	if err != nil {
		return replication.Reply{}, err
	}
	blockIDs := make([]schema.BlockID, len(parts))
	for index, part := range parts {
		blockIDs[index] = i.Blocks[part.Blocks[0]].ID
		commit.Insert.Parts = append(commit.Insert.Parts, manifest.NewPart{
			Partition: part.PartitionID, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, SizeBytes: uint64(part.getSize()),
		})
		if part.DropFloor != 0 {
			commit.DropFloors = append(commit.DropFloors, part.DropFloor)
		}
		for _, block := range part.Blocks {
			partsOfBlock[block] = append(partsOfBlock[block], index)
		}
	}
	request := &StageRequest{Table: i.group.Table, Ticket: commit.Ticket, Parts: commit.Insert.Parts, BlockIDs: blockIDs}
	if err := i.stage(ctx, i.Shard, request, parts, release); err != nil {
		return replication.Reply{
			Outcome: replication.Refused, Code: errcode.TooFewLiveReplicas, Message: "fewer than two replicas stored the rows: " + err.Error(),
		}, nil
	}
	return replication.Reply{}, nil
}

func (p *Part) getSize() int64 {
	if p.File != nil {
		return p.SizeBytes
	}
	return int64(len(p.Data))
}
