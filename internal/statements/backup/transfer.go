package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// A transfer is the work of one replica on one shard of one table. It ends with its call, so none outlives its statement for long.

const (
	reportInterval = 500 * time.Millisecond
	// silenceTimeout ends the call of a frozen or unreachable replica.
	silenceTimeout = 15 * time.Second
	retryDelay     = 500 * time.Millisecond
	// concurrentFileCount is that of one transfer.
	concurrentFileCount = 4
)

// transferRequest is the request of both methods.
type transferRequest struct {
	TableUUID    string
	TableVersion uint64
	// Destination and Path name the backup, and Directory the shardList within it.
	Destination, Path, Directory string
	MarkerKey                    string // An object that every node must see. Empty if there is none.
	PartitionIDs                 []string
	// BasePath and BaseDirectory, if not empty, name the shardList of the base of an upload.
	BasePath, BaseDirectory string
	// HasForeignBase says that another cluster can have made the base. It needs cluster format version 5.
	HasForeignBase bool `cbor:",omitempty"`
	// SourceUUID is the table from which a load has its files, and DeleteKeys names the records of the deletes that it applies.
	SourceUUID string
	DeleteKeys []string
	// HasViews makes an upload store what the restore of a view needs, and a load log the counted inserts. It needs cluster format version 5,
	// as do the next three fields.
	HasViews bool
	// IsUnarchivedOnly limits a load to the parts from which a view can derive rows.
	IsUnarchivedOnly bool
	// DerivedUUID, if not empty, is a table whose parts at DerivedVersion a load adds to those of the backup.
	DerivedUUID    string
	DerivedVersion uint64
	// IsVerification makes a load only compare the shard with the backup. 81409328 repeats the load, which ends with that.
	IsVerification bool
}

// fullDiskTimeout is how long a load waits for space. The sources of a finished merge keep theirs for 2 s, to be recycled.
// Live inserts use up their headroom meanwhile, so it must be short.
const fullDiskTimeout = 3 * time.Second

// transferReport has the totals so far.
type transferReport struct {
	StepCount                                                    uint64 // Rises with any progress.
	FileCount, SizeBytes, TransferredFileCount, TransferredBytes uint64
	HasUnarchivedInserts, IsDone                                 bool
	// RecordLoss is that of an upload with HasViews, without Shards.
	RecordLoss *schema.RecordLoss `cbor:",omitempty"`
}

var (
	uploadMethod = peer.NewStreamMethod[transferRequest]("backup.upload").WithClass(peer.ControlClass)
	loadMethod   = peer.NewStreamMethod[transferRequest]("backup.load").WithClass(peer.ControlClass)
)

// transfer is the replica's side of a call.
type transfer struct {
	*transferRequest
	Progress
	backup               location
	stepCount            atomic.Uint64
	hasUnarchivedInserts atomic.Bool
	recordLoss           atomic.Pointer[schema.RecordLoss]
}

func (t *transfer) reportStep() { t.stepCount.Add(1) }

func (t *transfer) createReport() transferReport {
	return transferReport{
		StepCount: t.stepCount.Load(), FileCount: t.FileCount.Load(), SizeBytes: t.SizeBytes.Load(),
		TransferredFileCount: t.TransferredFileCount.Load(), TransferredBytes: t.TransferredBytes.Load(), HasUnarchivedInserts: t.hasUnarchivedInserts.Load(),
		RecordLoss: t.recordLoss.Load(),
	}
}

// progressWriter counts the bytes of a transfer.
type progressWriter struct {
	output   io.Writer
	transfer *transfer
}

func (w progressWriter) Write(data []byte) (int, error) {
	w.transfer.reportStep()
	w.transfer.TransferredBytes.Add(uint64(len(data)))
	return w.output.Write(data)
}

// runForEach calls run for each index below count, and ends the others after a failure.
func runForEach(ctx context.Context, concurrency, count int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			if groupContext.Err() != nil {
				return context.Cause(groupContext)
			}
			return run(groupContext, index)
		})
	}
	return group.Wait()
}

func handleTransfer(s *Service, method peer.StreamMethod[transferRequest], run func(context.Context, *transfer) error) {
	method.Handle(s.PeerServer, func(ctx context.Context, request *transferRequest, stream *peer.Stream) (err error) {
		t := &transfer{transferRequest: request, backup: location{path: request.Path}}
		if t.backup.store, err = s.findDestination(request.Destination); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		done := make(chan error, 1)
		go func() { done <- run(ctx, t) }()
		for {
			select {
			case err := <-done:
				report := t.createReport()
				report.IsDone = err == nil
				return cmp.Or(err, stream.Send(report))
			case <-time.After(reportInterval):
				if err := cmp.Or(stream.Send(t.createReport()), stream.Flush()); err != nil {
					cancel()
					return errors.Join(err, <-done)
				}
			}
		}
	})
}

// runOnShards runs a transfer for each shard of table. createRequest is called for each attempt, and the result has the request of the last.
// A retryable failure moves to the next replica, until the shard has made no progress for IdleTimeout. A change of the table's version is final.
// So is a lack of space on two replicas, because the rows of a load that waits would keep the space from inserts.
func (r *statementRun) runOnShards(ctx context.Context, table *schema.Table, method peer.StreamMethod[transferRequest], createRequest func(shard int) transferRequest,
) (requests []transferRequest, reports []transferReport, _ error) {
	if shardCount := r.Topology.GetShardCount(); shardCount < table.ShardCount {
		return nil, nil, errcode.New(errcode.BadArguments, "table %s has %d shards, and node %s knows only %d", ddl.GetName(table), table.ShardCount, r.NodeName, shardCount)
	}
	requests, reports = make([]transferRequest, table.ShardCount), make([]transferReport, table.ShardCount)
	return requests, reports, runForEach(ctx, table.ShardCount, table.ShardCount, func(ctx context.Context, index int) (err error) {
		// Only an attempt that gets further than the earlier ones counts as progress.
		var furthestFileCount uint64
		fullNodeName := "" // The first that has lacked space.
		for attempt, progressTime := 0, time.Now(); ; attempt++ {
			node := r.Topology.GetReplicas(index + 1)[(index+attempt)%topology.ReplicaCount]
			requests[index] = createRequest(index + 1)
			requests[index].TableUUID, requests[index].TableVersion = table.UUID, table.Version
			requests[index].Destination, requests[index].Path = r.location.store.Name, r.location.path
			if reports[index], err = r.callReplica(ctx, method, node.Name, &requests[index]); err == nil {
				return nil
			}
			if reports[index].FileCount > furthestFileCount {
				furthestFileCount, progressTime = reports[index].FileCount, time.Now()
			}
			isFinal := !errcode.IsRetryable(err) || errcode.Is(err, errcode.MetadataMismatch) || attempt+1 >= topology.ReplicaCount && time.Since(progressTime) > r.IdleTimeout
			if errcode.Is(err, errcode.NotEnoughSpace) && (cmp.Or(fullNodeName, node.Name) == node.Name || time.Since(progressTime) < min(fullDiskTimeout, r.IdleTimeout)) {
				fullNodeName, isFinal = node.Name, false
			}
			if isFinal || !wait.Sleep(ctx, retryDelay) {
				return fmt.Errorf("shard %d, node %s: %w", index+1, node.Name, cmp.Or(context.Cause(ctx), err))
			}
		}
	})
}

// callReplica returns the last report.
func (r *statementRun) callReplica(ctx context.Context, method peer.StreamMethod[transferRequest], nodeName string, request *transferRequest) (last transferReport, _ error) {
	stream, err := method.Open(ctx, r.PeerClient, nodeName, request)
	if err != nil {
		return last, err
	}
	defer stream.Close()
	stream.SetIdleTimeout(silenceTimeout)
	for progressTime := time.Now(); !last.IsDone; {
		var report transferReport
		if err := stream.Receive(&report); errors.Is(err, io.EOF) {
			return last, errcode.New(errcode.LogicalError, "the transfer has ended without a result")
		} else if err != nil {
			return last, err
		}
		r.Progress.TransferredFileCount.Add(report.TransferredFileCount - last.TransferredFileCount)
		r.Progress.TransferredBytes.Add(report.TransferredBytes - last.TransferredBytes)
		if report.StepCount != last.StepCount {
			progressTime = time.Now()
		}
		if last = report; !last.IsDone && time.Since(progressTime) > r.IdleTimeout {
			return last, errcode.New(errcode.NetworkError, "the transfer has made no progress within receive_timeout (%v)", r.IdleTimeout)
		}
	}
	return last, nil
}

func (p *Progress) addFiles(reports []transferReport) {
	for _, report := range reports {
		p.FileCount.Add(report.FileCount)
		p.SizeBytes.Add(report.SizeBytes)
	}
}
