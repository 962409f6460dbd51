package query

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// fragmentMethod runs a fragment on a replica. The caller sends a block for each of fragment.Data. The
// replica sends reports: one when the snapshot is open, one with each block, one at every heartbeat, and a
// last one. An aggregation that ends within startReportDelay omits the first.
var fragmentMethod = peer.NewStreamMethod[fragment](fragmentMethodName).WithClass(peer.QueryClass)

const fragmentMethodName = "query.fragment"

// startReportDelay lets a short aggregation send all its reports in one packet. No other shard waits for its start.
const startReportDelay = 10 * time.Millisecond

// queuedHeartbeatDelay keeps the heartbeats of a fragment that waits for its start from costing more than the fragment.
const queuedHeartbeatDelay = time.Second

// blockHeader precedes a block in the Native format.
type blockHeader struct {
	RowCount  int // A block can have rows but no columns.
	SizeBytes int
}

type dataHeader struct {
	Name       string
	Kind       plan.DataKind
	Block      blockHeader
	Dictionary *plan.DictionaryIndex `cbor:",omitempty"`
}

func (h *dataHeader) isCached() bool { return h.Dictionary != nil && h.Dictionary.Holder != "" }

type report struct {
	Status fragmentStatus
	Block  *blockHeader // Set if a block follows.
	// Offer, if set, is answered with a retention. The replica then keeps its states, and sends none.
	Offer *operator.StateSize `cbor:",omitempty"`
	// Queue is in the first report with IsStarted, and for a relay in any up to the last.
	Queue  *insertqueue.Report `cbor:",omitempty"`
	IsLast bool
	// Failure, in the last report, is an error of the statement, which another replica must not be asked to repeat.
	Failure *statementFailure
	// IsPreempted, in the last report, stands for operator.ErrPreempted. Only a session with CanRestart gets it.
	IsPreempted bool `cbor:",omitempty"`
	// FasterReplica, in the last report, redirects a fragment with MayRedirect.
	FasterReplica string `cbor:",omitempty"`
	// IsRefused, in the last report, stands for scheduler.ErrOverloaded. Only a session with a Coordinator gets it.
	IsRefused bool `cbor:",omitempty"`
	// Threshold, in the last report, is that of the replica's scheduler.
	Threshold float32 `cbor:",omitempty"`
}

type statementFailure struct {
	Code    errcode.Code
	Message string
}

// encodedBlock is a block that has been received and not decoded.
type encodedBlock struct {
	rowCount int
	data     []byte
	spilled  *operator.Extent // If not nil, it replaces data.
}

func (b encodedBlock) decode() ([]column.Field, *column.Block, error) {
	if b.spilled == nil {
		return operator.DecodeBlock(b.data, b.rowCount)
	}
	data, err := b.spilled.Read()
	if err != nil {
		return nil, nil, err
	}
	return operator.DecodeBlock(data, b.rowCount)
}

// receiveChunkBytes is the most that arrives between two calls of the onChunk of receiveBlock.
const receiveChunkBytes = 64 << 10

func receiveBlock(stream *peer.Stream, header blockHeader, onChunk func()) (encodedBlock, error) {
	if header.SizeBytes < 0 || header.SizeBytes > nativeblock.MaxBlockBytes {
		return encodedBlock{}, errcode.NewPermanent(errcode.MemoryLimitExceeded,
			"a block from another node has %d bytes, the limit is %d", header.SizeBytes, nativeblock.MaxBlockBytes)
	}
	data := make([]byte, header.SizeBytes)
	for start := 0; start < len(data); start += receiveChunkBytes {
		if _, err := io.ReadFull(stream, data[start:min(start+receiveChunkBytes, len(data))]); err != nil {
			return encodedBlock{}, err
		}
		onChunk()
	}
	return encodedBlock{rowCount: header.RowCount, data: data}, nil
}

// reporter sends the reports of a fragment. It is safe for concurrent use.
type reporter struct {
	run          *fragmentRun
	mutex        sync.Mutex
	stream       *peer.Stream
	hasSentBlock atomic.Bool // The client can have seen its rows.
	isQueued     bool        // Guarded by mutex. The last report has said so.
	heartbeat    *time.Timer // Guarded by mutex. It is nil unless heartbeats are sent.
}

func (r *reporter) send(message report, data []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sendLocked(message, data)
}

// sendLocked leaves the flush to a heartbeat or to the end of the call, unless the coordinator can be waiting for message.
func (r *reporter) sendLocked(message report, data []byte) error {
	message.Status = r.run.getStatus()
	if r.isQueued = message.Status.IsQueued; message.IsLast {
		message.Threshold = float32(r.run.executor.getShardThreshold())
	}
	if message.Status.IsStarted {
		message.Queue = r.run.queueReport.Swap(nil)
	}
	return runWithTimeout(r.stream, r.run.executor.timing.sendTimeout, func() error { return r.write(message, data) })
}

func (r *reporter) write(message report, data []byte) error {
	if err := r.stream.Send(message); err != nil {
		return err
	}
	if len(data) > 0 {
		r.run.task.AddOverhead(time.Duration(len(data)) * byteOverhead)
		if _, err := r.stream.Write(data); err != nil {
			return err
		}
	}
	if message.IsLast || message.Block != nil && r.run.fragment.endsWithAggregate() {
		return nil
	}
	return r.stream.Flush()
}

// encodingBuffers holds buffers of up to about maximumBlockBytes.
var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (r *reporter) sendBlock(block *column.Block, fields []column.Field) error {
	r.hasSentBlock.Store(true)
	return operator.VisitChunks(block, r.run.fragment.BlockBytes, func(chunk *column.Block, sizeBytes int) error {
		return r.run.environment.Memory.RunReserved(sizeBytes, func() error {
			buffer := encodingBuffers.Get().(*[]byte)
			if *buffer = nativeblock.Append((*buffer)[:0], fields, chunk, nativeblock.Options{}); len(*buffer) <= maximumBlockBytes {
				defer encodingBuffers.Put(buffer)
			}
			return r.send(report{Block: &blockHeader{RowCount: chunk.RowCount, SizeBytes: len(*buffer)}}, *buffer)
		})
	})
}

// startHeartbeats sends a report at each interval until stop is called.
func (r *reporter) startHeartbeats(interval time.Duration) (stop func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.heartbeat = time.AfterFunc(interval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.heartbeat != nil {
			_ = r.sendLocked(report{}, nil) // A broken connection also cancels the context of the fragment.
			if r.heartbeat.Reset(interval); r.isQueued {
				r.heartbeat.Reset(interval + queuedHeartbeatDelay)
			}
		}
	})
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.heartbeat.Stop()
		r.heartbeat = nil
	}
}

func (r *reporter) reportStart() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.run.fragment.endsWithAggregate() {
		r.heartbeat.Reset(r.run.executor.timing.heartbeatInterval)
		return r.sendLocked(report{}, nil)
	}
	r.heartbeat.Reset(startReportDelay)
	return nil
}

func (e *Executor) serveFragment(ctx context.Context, f *fragment, stream *peer.Stream) error {
	e.registerFragment(f)
	task := e.newTask(&f.Session)
	defer task.Finish()
	task.AddOverhead(fragmentOverhead)
	if nodeName := e.findRedirect(f); nodeName != "" {
		return stream.Send(report{IsLast: true, FasterReplica: nodeName})
	}
	r := &reporter{stream: stream}
	preempted, preempt := context.WithCancelCause(context.Background())
	defer preempt(nil)
	memory := e.openAccount(&f.Session, func() bool { return f.Session.CanRestart && !r.hasSentBlock.Load() }, preempt)
	defer memory.Release()
	var running atomic.Pointer[fragmentRun]
	run := func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(preempted, cancel)()
		r.run = e.newFragmentRun(ctx, f, memory, task)
		running.Store(r.run)
		defer r.startHeartbeats(e.timing.heartbeatInterval)()
		err := operator.CatchPanic(func() error { return r.serve(ctx) })
		if err != nil && preempted.Err() != nil {
			return context.Cause(preempted)
		}
		return err
	}
	s := &f.Session
	description := Fragment{QueryID: s.QueryID, QueryText: s.QueryText, Database: s.Database, User: s.User, Table: f.getTableName()}
	description.GetStatistics = func() Statistics {
		statistics := Statistics{PeakMemoryBytes: memory.GetPeakBytes(), TableNames: []sql.TableName{f.getTableName()}}
		if started := running.Load(); started != nil {
			statistics.ReadRows, statistics.ReadBytes = started.counters.ReadRows.Load(), started.counters.ReadBytes.Load()
		}
		return statistics
	}
	err := e.config.RunFragment(ctx, description, run)
	switch redirect, isRedirected := errors.AsType[redirectError](err); {
	case isRedirected:
		return r.send(report{IsLast: true, FasterReplica: redirect.nodeName}, nil)
	case errors.Is(err, operator.ErrPreempted) && s.CanRestart:
		return r.send(report{IsLast: true, IsPreempted: true}, nil)
	case errors.Is(err, scheduler.ErrOverloaded) && s.Coordinator != "":
		return r.send(report{IsLast: true, IsRefused: true}, nil)
	case errcode.IsPermanent(err):
		return r.send(report{IsLast: true, Failure: &statementFailure{Code: errcode.Get(err), Message: err.Error()}}, nil)
	case err != nil:
		return err
	}
	return r.send(report{IsLast: true}, nil)
}

func (r *reporter) serve(ctx context.Context) error {
	environment := r.run.environment
	r.run.hasWaited.Store(r.run.fragment.Session.MemoryRestartCount > 0)
	r.run.counters.ComputingCount.Add(1)
	err := environment.Memory.WaitForAdmission(ctx, r.run.executor.timing.admissionTimeout)
	if r.run.counters.ComputingCount.Add(-1); err != nil {
		return err
	}
	if err := r.receiveData(ctx); err != nil {
		return err
	}
	aggregation, err := r.run.run(ctx, r.reportStart, r.sendBlock)
	if err != nil || aggregation == nil {
		return err
	}
	isRetained, err := r.run.offerStates(ctx, aggregation, func(size operator.StateSize) (accepted retention, err error) {
		err = runWithTimeout(r.stream, r.run.executor.timing.leaseTimeout, func() error {
			if err := r.send(report{Offer: &size}, nil); err != nil {
				return err
			}
			return r.stream.Receive(&accepted)
		})
		return accepted, err
	})
	if isRetained || err != nil {
		return err
	}
	return aggregation.NewStateStream().Run(ctx, func() operator.Consumer {
		return func(block *column.Block) error { return r.sendBlock(block, aggregation.StateFields) }
	})
}

// receiveData adds the values of fragment.Data to the environment.
func (r *reporter) receiveData(ctx context.Context) error {
	environment := r.run.environment
	for _, header := range r.run.fragment.Data {
		data, sizeBytes := plan.Data{Kind: header.Kind, Dictionary: header.Dictionary}, header.Block.SizeBytes
		if header.isCached() {
			var err error
			if data, err = r.run.openDictionary(ctx, header.Dictionary); err != nil {
				return err
			}
			environment.AddData(header.Name, data)
			continue
		}
		if data.Dictionary != nil {
			data.Dictionary.Table, sizeBytes = &expr.SetIndex{}, sizeBytes+data.Dictionary.SizeBytes
		}
		if err := environment.Memory.NewReservation().Resize(sizeBytes); err != nil {
			return err
		}
		r.run.task.AddOverhead(time.Duration(header.Block.SizeBytes) * byteOverhead)
		encoded, err := r.receiveDataBlock(header.Block)
		if err != nil {
			return err
		}
		if data.Fields, data.Block, err = encoded.decode(); err != nil {
			return err
		}
		environment.AddData(header.Name, data)
	}
	return nil
}

// receiveDataBlock breaks the stream if the coordinator sends nothing for progressTimeout.
func (r *reporter) receiveDataBlock(header blockHeader) (encodedBlock, error) {
	stalled, interrupt := context.WithCancel(context.Background())
	defer interrupt()
	timeout := r.run.executor.timing.progressTimeout
	timer := time.AfterFunc(timeout, interrupt)
	defer timer.Stop()
	defer r.stream.InterruptOnCancel(stalled)()
	return receiveBlock(r.stream, header, func() {
		r.run.counters.Steps.Add(1)
		timer.Reset(timeout)
	})
}
