package query

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// attempt runs the fragment of a target on one replica.
type attempt struct {
	candidate
	target          *target
	ctx             context.Context // It is the lifetime of the attempt, and claim checks it.
	cancel          context.CancelCauseFunc
	startTime       time.Time
	memory          *operator.Memory // Released if the attempt fails.
	local           *fragmentRun     // Nil for another node. This node's states and streamed rows are not encoded.
	lease           *lease           // Nil unless the statement can read the table again.
	bucketLease     *lease           // Set if the replica retains its states for an exchange. A failure releases it.
	isLastCandidate bool             // See fragment.IsLastCandidate.
	ownsLease       bool             // No pinnedState has lease, so a failure releases it.

	mutex                             sync.Mutex // Guards the fields up to the blank line.
	status                            fragmentStatus
	lastMessageTime, lastProgressTime time.Time
	isDelivering                      bool // It waits for a consumer, so the replica is not the cause of the delay.
	hasWaited                         bool // isDelivering has been set, so its duration says nothing about the replica.

	// The held result is in one of these.
	aggregation   *operator.Aggregation
	encodedBlocks []encodedBlock
	heldBytes     int // Of encodedBlocks.
	hasSlot       bool
	file          *operator.TemporaryFile // For encodedBlocks. It is closed with memory.

	// err is set when run returns. consumerError is set too if the cause is not the replica.
	err, consumerError error
}

func (t *target) newAttempt(ctx context.Context, c candidate) *attempt {
	now := time.Now()
	a := &attempt{candidate: c, target: t, startTime: now, lastMessageTime: now, lastProgressTime: now, isLastCandidate: len(t.candidates) == 1}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	a.memory = operator.NewMemory(t.environment.Memory, "", 0)
	a.file = a.memory.NewTemporaryFile()
	if c.nodeName == t.node.Name {
		a.local = t.newFragmentRun(a.ctx, a.getFragment(), a.memory, t.task)
		for name, data := range t.data {
			a.local.environment.AddData(name, data)
		}
	}
	return a
}

func (a *attempt) getFragment() *fragment {
	f := a.target.fragment
	f.IsFallback, f.ExpectedState = a.isFallback, a.target.pin.state
	f.HasRegistryFault, f.IsLastCandidate = a.hasRegistryFault, a.isLastCandidate
	f.MayRedirect, f.Age = a.mayRedirect, time.Since(f.Session.Admission.arrivalTime)
	f.RelayedShards, f.Bucket = a.target.relayedShards, a.target.bucket
	f.Session.CanRestart = f.Session.CanRestart && a.target.canRestart()
	return &f
}

func (a *attempt) run() {
	a.err = operator.CatchPanic(func() error {
		if err := a.prepareLease(); err != nil {
			return err
		}
		read := a.readRemote
		if a.local != nil {
			read = a.readLocal
		}
		switch err := read(a.target.listDeliveredHashes()); {
		case err != nil:
			return err
		case a.target.isStreamed:
			return a.deliver(nil)
		}
		return a.target.claim(a)
	})
	if a.err != nil {
		a.err = cmp.Or(context.Cause(a.ctx), a.err)
		if a.dropHeldResult(); a.ownsLease {
			a.lease.release()
		}
		if a.bucketLease != nil {
			a.bucketLease.release()
		}
	}
}

func newHashData(hashes []uint64) plan.Data {
	block := &column.Block{RowCount: len(hashes), Vectors: []column.Vector{column.NewFixed(hashes...)}}
	return plan.Data{Kind: plan.JoinData, Fields: []column.Field{{Name: "hash", Type: column.UInt64}}, Block: block}
}

func (a *attempt) readLocal(deliveredHashes []uint64) (err error) {
	if nodeName := a.target.findRedirect(a.local.fragment); nodeName != "" {
		return redirectError{nodeName}
	}
	a.local.fragment.LeaseID = a.lease.getID()
	if len(deliveredHashes) > 0 {
		a.local.environment.AddData(deliveredHashesName, newHashData(deliveredHashes))
	}
	addQueueReport := func() { a.target.addQueueReport(a.local.queueReport.Swap(nil), a.local.isStale.Load()) }
	defer addQueueReport() // That of a relay.
	a.aggregation, err = a.local.run(a.ctx, func() error { addQueueReport(); return a.start(a.pollStatus()) }, func(block *column.Block, fields []column.Field) error {
		if a.target.isStreamed {
			return a.deliver(block)
		}
		return operator.VisitChunks(block, a.target.fragment.BlockBytes, func(chunk *column.Block, sizeBytes int) error {
			return a.holdBlock(sizeBytes, func() (encodedBlock, error) {
				return encodedBlock{rowCount: chunk.RowCount, data: nativeblock.Append(nil, fields, chunk, nativeblock.Options{})}, nil
			})
		})
	})
	if err != nil || a.aggregation == nil {
		return err
	}
	_, err = a.local.offerStates(a.ctx, a.aggregation, a.acceptOffer)
	return err
}

func (a *attempt) readRemote(deliveredHashes []uint64) error {
	f := a.getFragment()
	f.LeaseID = a.lease.getID()
	var encodedHashes []byte
	if len(deliveredHashes) > 0 {
		encodedHashes = f.appendData(nil, deliveredHashesName, newHashData(deliveredHashes))
	}
	a.target.task.AddOverhead(attemptOverhead + time.Duration(len(a.target.encodedData))*byteOverhead)
	stream, err := a.openFragment(f)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for _, data := range [][]byte{a.target.encodedData, encodedHashes} {
		if err := a.sendData(stream, data); err != nil {
			return err
		}
	}
	for isStarted := false; ; {
		var message report
		if err := stream.Receive(&message); errors.Is(err, io.EOF) {
			return errcode.New(errcode.NetworkError, "the result ended without its last report")
		} else if err != nil {
			return err
		}
		a.target.addQueueReport(message.Queue, message.Status.IsStale)
		if a.recordStatus(message.Status); message.Status.IsStarted && !isStarted {
			if isStarted, err = true, a.start(message.Status); err != nil {
				return err
			}
		}
		if message.IsLast && message.FasterReplica == "" {
			a.target.thresholds.record(announcement{NodeName: a.nodeName, Threshold: float64(message.Threshold)})
		}
		if message.IsRefused {
			_ = stream.Finish()
			return scheduler.ErrOverloaded
		}
		if failure := message.Failure; failure != nil {
			return errcode.NewPermanent(failure.Code, "%s", failure.Message)
		}
		if message.FasterReplica != "" {
			_ = stream.Finish()
			return redirectError{message.FasterReplica}
		}
		if message.IsPreempted {
			_ = stream.Finish()
			return operator.ErrPreempted
		}
		if message.Offer != nil {
			accepted, err := a.acceptOffer(*message.Offer)
			if err == nil {
				err = stream.Send(accepted)
			}
			if err = cmp.Or(err, stream.Flush()); err != nil {
				return err
			}
		}
		if message.IsLast {
			_ = stream.Wait() // It saves the cancellation of the stream. The result is complete either way.
			return nil
		}
		if message.Block != nil {
			if err := a.receiveBlock(stream, *message.Block); err != nil {
				return err
			}
		}
	}
}

func (a *attempt) sendData(stream *peer.Stream, data []byte) error {
	for chunk := range slices.Chunk(data, receiveChunkBytes) {
		if _, err := stream.Write(chunk); err != nil {
			return err
		}
		a.recordActivity()
	}
	return nil
}

// reserveLargeResult waits for a slot when the held result becomes large. Otherwise hundreds of shards would all
// be held at once, although each can be merged and dropped as soon as it is complete.
func (a *attempt) reserveLargeResult(extraBytes int) error {
	if a.heldBytes += extraBytes; a.heldBytes <= largeResultBytes || a.hasSlot {
		return nil
	}
	a.setDelivering(true)
	defer a.setDelivering(false)
	select {
	case a.target.largeResultSlots <- struct{}{}:
		a.hasSlot = true
		return nil
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
}

// dropHeldResult releases the result, its memory and its slot.
func (a *attempt) dropHeldResult() {
	a.aggregation, a.encodedBlocks = nil, nil
	if a.memory.Release(); a.hasSlot {
		<-a.target.largeResultSlots
	}
}

func (a *attempt) receiveBlock(stream *peer.Stream, header blockHeader) error {
	a.target.task.AddOverhead(time.Duration(header.SizeBytes) * byteOverhead)
	receive := func() (encodedBlock, error) { return receiveBlock(stream, header, a.recordActivity) }
	if !a.target.isStreamed {
		return a.holdBlock(header.SizeBytes, receive)
	}
	// The reservation passes from the encoded block to the decoded one.
	return a.memory.RunReserved(header.SizeBytes, func() error {
		encoded, err := receive()
		if err != nil {
			return err
		}
		_, block, err := encoded.decode()
		if err != nil {
			return err
		}
		return a.deliver(block)
	})
}

// holdBlock adds the result of load, of about sizeBytes, to the held result. It goes to disk if the memory has no room for
// a result of this size in each slot.
func (a *attempt) holdBlock(sizeBytes int, load func() (encodedBlock, error)) error {
	if err := a.reserveLargeResult(sizeBytes); err != nil {
		return err
	}
	reservation := a.memory.NewReservation()
	if err := reservation.Reserve(sizeBytes); err != nil {
		return err
	}
	encoded, err := load()
	if err != nil {
		return err
	}
	if a.hasSlot && a.memory.ShouldSpill(largeResultCount*a.heldBytes) {
		defer reservation.Release()
		a.setDelivering(true)
		defer a.setDelivering(false)
		extent, err := a.file.Append(encoded.data)
		if err != nil {
			a.consumerError = err
			return err
		}
		encoded.data, encoded.spilled = nil, &extent
	}
	a.encodedBlocks = append(a.encodedBlocks, encoded)
	return nil
}

// start is called when the replica has opened its snapshot.
func (a *attempt) start(status fragmentStatus) error {
	if status.IsStale {
		a.target.hasStaleShard.Store(true)
	}
	if a.target.isStreamed {
		if err := a.target.markResult(status); err != nil {
			return err
		}
	}
	if a.target.markStarted(); a.target.isWhole && a.target.startedCount.Load() == a.target.targetCount {
		return a.target.checkQueue() // The check at the end would waste the scans.
	}
	return nil
}

func (a *attempt) deliver(block *column.Block) error {
	a.setDelivering(true)
	defer a.setDelivering(false)
	return a.target.deliverStreamed(a, block)
}

// deliverHeldResult passes on the result of an attempt that has succeeded.
func (a *attempt) deliverHeldResult(ctx context.Context) error {
	t := a.target
	if t.isStreamed {
		return nil
	}
	a.pinSnapshot()
	status := a.pollStatus()
	t.environment.RowsBeforeLimit.Add(status.RowsBeforeLimit)
	if err := t.markResult(status); err != nil {
		return err
	}
	if a.bucketLease != nil {
		t.exchange.addHolder(a.nodeName, a.bucketLease)
		a.dropHeldResult()
		return nil
	}
	if a.aggregation != nil {
		return t.aggregation.Absorb(a.aggregation)
	}
	defer a.dropHeldResult()
	consume := t.mergeStates
	if t.aggregation == nil {
		consume = t.newConsumer()
	}
	for index, encoded := range a.encodedBlocks {
		_, block, err := encoded.decode()
		if err == nil {
			err = cmp.Or(consume(block), ctx.Err())
		}
		if a.encodedBlocks[index].data = nil; err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) setDelivering(isDelivering bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasWaited = a.hasWaited || isDelivering
	a.isDelivering, a.lastMessageTime, a.lastProgressTime = isDelivering, time.Now(), time.Now()
}

// recordActivity records that data has moved.
func (a *attempt) recordActivity() { a.setDelivering(false) }

func (a *attempt) recordStatus(status fragmentStatus) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastMessageTime = time.Now(); status != a.status {
		a.status, a.lastProgressTime = status, a.lastMessageTime
	}
}

// pollStatus returns the latest status.
func (a *attempt) pollStatus() fragmentStatus {
	if a.local != nil {
		status := a.local.getStatus()
		a.recordStatus(status)
		return status
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.status
}

// getHeartbeatAge returns the time since the last message of a replica that should be sending.
func (a *attempt) getHeartbeatAge() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isDelivering || a.local != nil {
		return 0
	}
	if a.status.IsQueued {
		return time.Since(a.lastMessageTime) - queuedHeartbeatDelay
	}
	return time.Since(a.lastMessageTime)
}

// getProgressAge returns the time since the last progress of a replica that does not wait for the coordinator.
func (a *attempt) getProgressAge() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isDelivering {
		return 0
	}
	return time.Since(a.lastProgressTime)
}

// isStalled reports whether another replica should be tried alongside.
func (a *attempt) isStalled() bool {
	t := a.target
	// A heavy query can itself pause its node, so a silence also has to outlast the work that another replica would repeat.
	if silence := a.getHeartbeatAge(); silence >= t.getUnresponsiveDelay() {
		return 2*silence >= time.Since(a.startTime)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	median := time.Duration(t.medianDuration.Load())
	switch {
	case a.isDelivering || a.status.IsQueued:
		return false
	case !a.status.IsStarted:
		return time.Since(a.lastProgressTime) >= t.getUnresponsiveDelay()
	case median > 0 && !a.hasWaited && !a.status.HasWaited && len(t.running) == 1 && time.Since(a.startTime) >= t.getStragglerDelay(median, a.status):
		return true
	}
	return time.Since(a.lastProgressTime) >= t.timing.stallDelay
}
