package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/insertstage"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// A transfer gets its timeout plus the time of its bytes at minBytesPerSecond and of its files at timePerFile.
	stageTimeout           = 15 * time.Second
	pendingTransferTimeout = 2 * time.Second
	minBytesPerSecond      = 5 << 20
	timePerFile            = 5 * time.Millisecond

	// A backfill that is durable on two replicas waits up to backpressureDelay for the third, if that one
	// is making progress and is more than backpressureBytes behind. Otherwise a replica that is slightly
	// slower than the others would never be in sync under full load.
	backpressureBytes = 4 << 20
	backpressureDelay = 200 * time.Millisecond
	// maxPendingBytes bounds the memory that a frozen replica holds up. It fetches what it has missed.
	maxPendingBytes = 32 << 20

	// unstageTimeout is how long a refusal waits for the deletion of its staged files.
	unstageTimeout = 2 * time.Second
)

// pendingTransfers tracks the transfers to one node that continue after their quorum was reached.
type pendingTransfers struct {
	pendingBytes atomic.Int64
	succeededAt  atomic.Int64 // Unix nanoseconds.
}

func (c *Client) getPendingTransfers(nodeName string) *pendingTransfers {
	state, found := c.pendingTransfers.Load(nodeName)
	if !found {
		state, _ = c.pendingTransfers.LoadOrStore(nodeName, &pendingTransfers{})
	}
	return state.(*pendingTransfers)
}

type stageResult struct {
	replica int
	err     error
}

// stagedAttempt is the staging of one ticket.
type stagedAttempt struct {
	request     *StageRequest
	isBackfill  bool
	insertCount int
	transfers   [topology.ReplicaCount]sync.WaitGroup
}

// stage sends parts to all replicas of shard, and returns when two have made them durable.
func (c *Client) stage(ctx context.Context, shard int, attempt *stagedAttempt, parts []Part, release func()) error {
	startTime := time.Now()
	var sizeBytes int64
	for _, part := range parts {
		sizeBytes += part.getSize()
	}
	transferTime := time.Duration(sizeBytes/(minBytesPerSecond/1000))*time.Millisecond + time.Duration(len(parts))*timePerFile
	transferContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stageTimeout+transferTime)
	nodes := c.topology.GetReplicas(shard)
	results := make(chan stageResult, topology.ReplicaCount)
	var runningCount atomic.Int32
	runningCount.Store(topology.ReplicaCount)
	transfer := func(replica int) {
		results <- stageResult{replica, c.sendParts(transferContext, nodes[replica].Name, attempt.request, parts)}
		attempt.transfers[replica].Done()
		if runningCount.Add(-1) == 0 {
			cancel()
			if release != nil {
				release()
			}
		}
	}
	for replica := range nodes {
		attempt.transfers[replica].Add(1)
		cores.Go(func() { transfer(replica) })
	}
	var failures []string
	var hasAnswered [topology.ReplicaCount]bool
	for successCount := 0; successCount < 2; {
		select {
		case result := <-results:
			hasAnswered[result.replica] = true
			if result.err == nil {
				successCount++
				continue
			}
			failures = append(failures, fmt.Sprintf("%s: %v", nodes[result.replica].Name, result.err))
			if len(failures) == 2 {
				time.AfterFunc(unstageTimeout/2, cancel) // The handler of a canceled transfer could write after the deletion.
				return errors.New(strings.Join(failures, "; "))
			}
		case <-ctx.Done():
			cancel()
			return ctx.Err()
		}
	}
	insertstage.Store.Record(startTime, attempt.insertCount, attempt.isBackfill)
	if len(failures) == 0 {
		defer insertstage.ThirdReplica.Record(time.Now(), attempt.insertCount, attempt.isBackfill)
		lastReplica := slices.Index(hasAnswered[:], false)
		c.trackPendingTransfer(c.getPendingTransfers(nodes[lastReplica].Name), sizeBytes, attempt.isBackfill, results, time.AfterFunc(pendingTransferTimeout+transferTime, cancel))
	}
	return nil
}

// trackPendingTransfer accounts for the third transfer until it ends, and applies the backpressure.
func (c *Client) trackPendingTransfer(state *pendingTransfers, sizeBytes int64, isBackfill bool, results <-chan stageResult, timeout *time.Timer) {
	isBehind := state.pendingBytes.Add(sizeBytes)-sizeBytes > backpressureBytes
	done := make(chan struct{})
	go func() {
		<-results
		timeout.Stop()
		state.pendingBytes.Add(-sizeBytes)
		close(done)
	}()
	if isBackfill && isBehind && time.Since(time.Unix(0, state.succeededAt.Load())) < backpressureDelay {
		select {
		case <-done:
		case <-time.After(backpressureDelay):
		}
	}
}

func (c *Client) sendParts(ctx context.Context, nodeName string, request *StageRequest, parts []Part) error {
	state := c.getPendingTransfers(nodeName)
	if pendingBytes := state.pendingBytes.Load(); pendingBytes > maxPendingBytes && time.Since(time.Unix(0, state.succeededAt.Load())) > backpressureDelay {
		return fmt.Errorf("%d bytes of earlier parts are pending, above maxPendingBytes (%d)", pendingBytes, maxPendingBytes)
	}
	stream, err := c.openStageStream(ctx, nodeName, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for _, part := range parts {
		if part.File != nil {
			_, err = io.CopyBuffer(stream, io.NewSectionReader(part.File, 0, part.SizeBytes), make([]byte, 256<<10))
		} else {
			_, err = stream.Write(part.Data)
		}
		if err != nil {
			return err
		}
	}
	if err := stream.Wait(); err != nil {
		return err
	}
	state.succeededAt.Store(time.Now().UnixNano())
	return nil
}

// unstage deletes the files of attempts, none of which was logged, so that a history from part files does not replay them.
// A replica that does not answer deletes them once an entry has closed their tickets.
func (c *Client) unstage(ctx context.Context, shard int, attempts []*stagedAttempt) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTimeout)
	defer cancel()
	go func() {
		defer cancel()
		nodes := c.topology.GetReplicas(shard)
		wait.RunAll(len(nodes), len(nodes), func(replica int) error {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stageTimeout)
			defer cancel()
			for _, attempt := range attempts {
				attempt.transfers[replica].Wait()
				if err := c.sendUnstageRequest(ctx, nodes[replica].Name, attempt.request); err != nil {
					return err
				}
			}
			return nil
		})
	}()
	<-ctx.Done()
}

func (c *Client) sendUnstageRequest(ctx context.Context, nodeName string, request *StageRequest) error {
	if relay, hasRelay := c.relays.Load(nodeName); hasRelay {
		if waitForStream(unstageRelayMethod.Open(ctx, c.peers, relay.(string), &stageRelayRequest{NodeName: nodeName, Request: request})) == nil {
			return nil
		}
	}
	return waitForStream(UnstageMethod.Open(ctx, c.peers, nodeName, request))
}
