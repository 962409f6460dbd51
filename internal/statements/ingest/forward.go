package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/format/vectorpool"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// maxForwardedBytes is the largest insert that goes to the leader. journal/insert-forwarding.md has the measurements.
	maxForwardedBytes = 256 << 10
	// forwardHedgeDelay is the silence of the leader after which the receiving node also tries by itself.
	forwardHedgeDelay = 300 * time.Millisecond
	// hedgeDelayPerShard lengthens it. That attempt needs connections to all three replicas, and the larger the cluster, the
	// more of them, and of the forwards, begin with a handshake.
	hedgeDelayPerShard = 2 * time.Millisecond
	// defaultLateForwardTimeout bounds the further wait for a forward whose leader has answered the node's own attempt.
	defaultLateForwardTimeout = 5 * time.Second
)

// forwardMethod is followed by the Native blocks of each of the request's Partitions, in order, with all
// columns of the table. It answers with a forwardResponse.
var forwardMethod = peer.NewStreamMethod[forwardRequest]("ingest.forward")

type forwardRequest struct {
	TableUUID     string
	TableVersion  uint64
	Shard         int
	BlockID       schema.BlockID
	ContentHash   schema.ContentHash
	AliasID       schema.BlockID
	Window        manifest.Window
	Keys          schema.InsertKeys
	IsPositional  bool
	PrecedesFence bool
	IsBulk        bool
	Priority      int
	Partitions    []forwardedPartition
	SizeBytes     int

	AssignmentHash      uint32
	SalvageLookupTicket *manifest.Ticket
	Stream              schema.StreamRange `cbor:",omitzero"`
	SourceEndOffset     uint64             `cbor:",omitzero"`
	FollowsStart        bool               `cbor:",omitzero"`
}

type forwardedPartition struct {
	ID, Text   string
	BlockCount int
}

type forwardResponse struct {
	IsDuplicate bool
	IsConflict  bool // The error was shard.ErrTokenConflict.
	// IsDeclined means that nothing was written, and that the sender has to make its own attempt.
	IsDeclined bool
}

type forwardResult struct {
	outcome
	isAnswered bool // The leader made an attempt, and outcome is its outcome.
	isLost     bool // The leader may have made an attempt.
}

var (
	blockReaders   = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxForwardedBytes) }}
	forwardBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// commitBuffered saves an insert whose rows are in memory.
//
// A small insert goes to the leader's node. If that fails or takes too long, this node makes its own
// attempt, which follows a failover. Both attempts have the same block ID and table version, so at most one adds rows.
func (s *Service) commitBuffered(request *commitRequest) outcome {
	if !request.canForward() {
		return s.combiner.submit(request)
	}
	group := request.GetGroup()
	leader, err := s.config.Shards.GetLeader(request.ctx, group)
	if err != nil {
		return outcome{err: err}
	}
	if leader == s.config.NodeName || s.config.PeerClient.IsSuspected(leader) {
		return s.combiner.submit(request)
	}
	// The forward names the table version that was read before this check, so it cannot follow a later DROP PARTITION.
	if err := clientconn.Check(request.ctx); err != nil {
		return outcome{err: err}
	}
	ctx, cancel := context.WithCancel(request.ctx)
	defer cancel()
	request.isSelected = true
	results := s.startForward(ctx, leader, request)
	forwarded := waitForForward(results, forwardHedgeDelay+hedgeDelayPerShard*time.Duration(request.Table.ShardCount))
	if forwarded.isAnswered {
		if errcode.Get(forwarded.err).IsRetryable() {
			s.config.Shards.ForgetLeader(group)
		}
		return forwarded.outcome
	}
	s.config.Shards.ForgetLeaderships(leader)
	request.isForwarded = forwarded.isLost
	local := s.combiner.submit(request)
	if forwarded.err == errForwardPending && (local.err != nil || local.isDuplicate) { //nolint:errorlint // Never wrapped.
		forwarded = waitForForward(results, forwardHedgeDelay)
	}
	// The rows are saved, and only the result of the forward tells whether they are its own or those of an earlier insert.
	if errors.Is(forwarded.err, errForwardPending) && local.isDuplicate && s.isReachableLeader(ctx, group, leader) {
		forwarded = waitForForward(results, s.lateForwardTimeout)
	}
	if !forwarded.isLost && !forwarded.isAnswered && errors.Is(local.err, errForwardAfterWindow) { // The leader has declined late.
		request.isForwarded = false
		return s.combiner.submit(request)
	}
	return reconcileAttempts(forwarded, local)
}

// isReachableLeader reports whether nodeName is the last known leader of group, and is not suspected.
func (s *Service) isReachableLeader(ctx context.Context, group manifest.GroupID, nodeName string) bool {
	ctx, cancel := context.WithTimeout(ctx, forwardHedgeDelay) // GetLeader would wait for the end of a failover.
	defer cancel()
	leader, err := s.config.Shards.GetLeader(ctx, group)
	return err == nil && leader == nodeName && !s.config.PeerClient.IsSuspected(nodeName)
}

// canForward requires that the later of two attempts finds the rows of the other. A forward can arrive after any window,
// so it never starts a later generation, and the local attempt must arrive within the window.
func (r *commitRequest) canForward() bool {
	isWindowSafe := r.Window.Count == 0 && r.Window.Seconds > uint64(2*insertTimeout/time.Second)
	return !r.isCounted && !r.usesMergeReserve && r.newRowsError == nil && !r.isForwarded && !r.IsInFormerHome && !r.isQueued() && r.Generation == 0 && r.sizeBytes <= maxForwardedBytes && r.getRemainingTime() > minSaveTime && (r.Window == manifest.Window{} || isWindowSafe)
}

var (
	errForwardPending = errors.New("the leader has not answered")
	// errForwardAfterWindow declines a forward whose block ID has rows outside the window, which can be those of its sender.
	errForwardAfterWindow = errors.New("the forwarded insert repeats one outside the deduplication window")
)

func (s *Service) startForward(ctx context.Context, leader string, request *commitRequest) <-chan forwardResult {
	forwardedInserts.Inc()
	// The call can outlive the rows of request, so they are encoded first.
	rows := forwardBuffers.Get().(*[]byte)
	forward := encodeForward(request, rows)
	results := make(chan forwardResult, 1)
	cores.Go(func() {
		response, err := s.sendForward(ctx, leader, forward, rows)
		switch {
		case errors.Is(err, peer.ErrNotSent) || err == nil && response.IsDeclined:
			results <- forwardResult{}
		case err == nil && response.IsConflict:
			results <- forwardResult{outcome: outcome{err: shard.ErrTokenConflict}, isAnswered: true}
		case errors.Is(err, peer.ErrTransport):
			results <- forwardResult{outcome: outcome{err: err}, isLost: true}
		default:
			results <- forwardResult{outcome: outcome{isDuplicate: err == nil && response.IsDuplicate, err: err}, isAnswered: true}
		}
	})
	return results
}

// sendForward returns rows to forwardBuffers.
func (s *Service) sendForward(ctx context.Context, leader string, forward *forwardRequest, rows *[]byte) (response forwardResponse, err error) {
	stream, err := forwardMethod.OpenBuffered(ctx, s.config.PeerClient, leader, forward)
	if err == nil {
		defer stream.Close()
		_, err = stream.Write(*rows)
	}
	if forwardBuffers.Put(rows); err == nil {
		err = stream.Receive(&response)
	}
	return response, err
}

func waitForForward(results <-chan forwardResult, timeout time.Duration) forwardResult {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case result := <-results:
		return result
	case <-timer.C:
		return forwardResult{outcome: outcome{err: errForwardPending}, isLost: true}
	}
}

// reconcileAttempts returns the outcome of an insert that was forwarded and then attempted locally.
func reconcileAttempts(forwarded forwardResult, local outcome) outcome {
	mayHaveSaved := forwarded.isLost || errcode.Is(forwarded.err, errcode.UnknownStatusOfInsert)
	switch {
	case forwarded.isAnswered && forwarded.err == nil:
		// What the forward found can be the rows of the local attempt, unless that certainly wrote none.
		isLocalRefused := local.err != nil && !errcode.Is(local.err, errcode.UnknownStatusOfInsert)
		return outcome{isDuplicate: forwarded.isDuplicate && (isLocalRefused || local.isDuplicate)}
	case !mayHaveSaved && errors.Is(local.err, errForwardAfterWindow):
		return forwarded.outcome
	case !mayHaveSaved || errors.Is(local.err, shard.ErrTokenConflict): // A conflict refuses both attempts.
		return local
	case local.err == nil:
		return outcome{} // What the local attempt found can be the rows of the forward, so it is no proof of a duplicate.
	}
	return outcome{err: errcode.New(errcode.UnknownStatusOfInsert,
		"the insert may have been saved; retry it with the same token or rows: attempt on another node: %w; second attempt: %w", forwarded.err, local.err)}
}

// encodeForward replaces the content of rows with the Native blocks of request.
func encodeForward(request *commitRequest, rows *[]byte) *forwardRequest {
	fields := make([]column.Field, len(request.Table.Columns))
	for index := range fields {
		fields[index].Type = request.Table.Columns[index].Type
	}
	forward := &forwardRequest{
		TableUUID: request.Table.UUID, TableVersion: request.Table.Version, Shard: request.Shard,
		BlockID: request.BlockID, ContentHash: request.ContentHash, AliasID: request.AliasID, Window: request.Window,
		Keys: request.Keys, PrecedesFence: request.PrecedesFence, AssignmentHash: request.AssignmentHash, Stream: request.Stream, SourceEndOffset: request.SourceEndOffset, FollowsStart: request.FollowsStart,
		IsPositional: request.IsPositional, IsBulk: request.lane.isBulk, Priority: request.priority, SalvageLookupTicket: request.SalvageLookupTicket,
	}
	*rows = slices.Grow((*rows)[:0], int(request.sizeBytes)+64*len(fields))
	for _, partition := range request.partitions {
		forward.Partitions = append(forward.Partitions, forwardedPartition{partition.id, partition.text, len(partition.blocks)})
		for _, block := range partition.blocks {
			*rows = nativeblock.Append(*rows, fields, block, nativeblock.Options{})
		}
	}
	forward.SizeBytes = len(*rows)
	return forward
}

func (s *Service) handleForward(ctx context.Context, forward *forwardRequest, stream *peer.Stream) error {
	response, err := s.saveForward(ctx, forward, io.LimitReader(stream, int64(forward.SizeBytes)))
	if err != nil {
		return err
	}
	return stream.Send(response)
}

// saveForward saves an insert that another node received. It never forwards it again.
func (s *Service) saveForward(ctx context.Context, forward *forwardRequest, rows io.Reader) (*forwardResponse, error) {
	table := s.config.FindTable(forward.TableUUID)
	if table == nil || table.Version != forward.TableVersion {
		return &forwardResponse{IsDeclined: true}, nil
	}
	request := &commitRequest{
		ctx: ctx, Request: insertid.Request{
			Table: table, Shard: forward.Shard, AssignmentHash: forward.AssignmentHash, SalvageLookupTicket: forward.SalvageLookupTicket,
			PartitionIDs: column.MapSlice(forward.Partitions, func(partition forwardedPartition) string { return partition.ID }),
			Identity: insertid.Identity{
				BlockID: forward.BlockID, ContentHash: forward.ContentHash, AliasID: forward.AliasID, Window: forward.Window, IsPositional: forward.IsPositional,
				Keys: forward.Keys, PrecedesFence: forward.PrecedesFence, Stream: forward.Stream, SourceEndOffset: forward.SourceEndOffset, FollowsStart: forward.FollowsStart,
			},
		},
		sizeBytes: int64(forward.SizeBytes), lane: &s.liveLane, priority: forward.Priority, isForwarded: true,
		deadline: time.Now().Add(getPriorityDelay(forward.Priority)),
	}
	if forward.IsBulk {
		request.lane = &s.bulkLane
	}
	// Waiting for memory could deadlock with the inserts that this node forwards, so the sender keeps the work.
	reservedBytes := 2 * request.sizeBytes
	defer request.lane.memory.add(0, -reservedBytes)
	if request.lane.memory.add(0, reservedBytes) > request.lane.memory.capacity*3/2 {
		return &forwardResponse{IsDeclined: true}, nil
	}
	var err error
	if request.partitions, err = decodeForward(forward, rows, table); err != nil {
		return nil, errcode.New(errcode.LogicalError, "decode a forwarded insert: %w", err)
	}
	result := s.combiner.submit(request)
	for _, partition := range request.partitions {
		for _, block := range partition.blocks {
			for index, vector := range block.Vectors {
				vectorpool.Put(vector, table.Columns[index].Type)
			}
		}
	}
	if errcode.Is(result.err, shard.VersionPassed) || errors.Is(result.err, errForwardAfterWindow) || errors.Is(result.err, contentid.ErrLookupsOutdated) ||
		errors.Is(result.err, shard.ErrOtherSeed) {
		return &forwardResponse{IsDeclined: true}, nil
	}
	if errors.Is(result.err, shard.ErrTokenConflict) {
		return &forwardResponse{IsConflict: true}, nil
	}
	return &forwardResponse{IsDuplicate: result.isDuplicate}, result.err
}

func decodeForward(forward *forwardRequest, rows io.Reader, table *schema.Table) ([]*partitionRows, error) {
	source := blockReaders.Get().(*bufio.Reader)
	defer blockReaders.Put(source)
	defer source.Reset(nil)
	source.Reset(rows)
	partitions := make([]*partitionRows, len(forward.Partitions))
	for index, forwarded := range forward.Partitions {
		partitions[index] = &partitionRows{id: forwarded.ID, text: forwarded.Text}
		for range forwarded.BlockCount {
			fields, block, err := nativeblock.Decode(source, nativeblock.Options{})
			if err != nil {
				return nil, err
			}
			if !slices.EqualFunc(fields, table.Columns, func(field column.Field, c schema.Column) bool { return field.Type.Equal(c.Type) }) {
				return nil, errors.New("its column types differ from those of the table")
			}
			partitions[index].blocks = append(partitions[index].blocks, block)
		}
	}
	return partitions, nil
}
