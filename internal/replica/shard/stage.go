package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// A transfer gets its timeout plus the time of its bytes at minBytesPerSecond and of its files at timePerFile.
	stageTimeout           = 15 * time.Second
	pendingTransferTimeout = 2 * time.Second
	minBytesPerSecond      = 5 << 20
	timePerFile            = 5 * time.Millisecond

	// progressTimeout is the time since its last completed transfer for which a replica counts as working.
	progressTimeout = 500 * time.Millisecond
	// maxPendingBytes bounds the memory that a frozen replica holds up. It fetches what it has missed.
	maxPendingBytes = 32 << 20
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

func getTransferTime(sizeBytes int64, fileCount int) time.Duration {
	return time.Duration(sizeBytes/(minBytesPerSecond/1000))*time.Millisecond + time.Duration(fileCount)*timePerFile
}

type stageResult struct {
	replica int
	err     error
}

// stage sends parts to all replicas of shard, and returns when two have made them durable.
func (c *Client) stage(ctx context.Context, shard int, request *StageRequest, parts []Part, release func()) error {
	var sizeBytes int64
	for _, part := range parts {
		sizeBytes += part.getSize()
	}
	transferTime := getTransferTime(sizeBytes, len(parts))
	transferContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stageTimeout+transferTime)
	nodes := c.topology.GetReplicas(shard)
	results := make(chan stageResult, topology.ReplicaCount)
	var runningCount atomic.Int32
	runningCount.Store(topology.ReplicaCount)
	transfer := func(replica int) {
		results <- stageResult{replica, c.sendParts(transferContext, nodes[replica].Name, request, parts)}
		if runningCount.Add(-1) == 0 {
			cancel()
			if release != nil {
				release()
			}
		}
	}
	for replica := range nodes {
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
				cancel()
				return errors.New(strings.Join(failures, "; "))
			}
		case <-ctx.Done():
			cancel()
			return ctx.Err()
		}
	}
	if len(failures) == 0 {
		lastReplica := slices.Index(hasAnswered[:], false)
		c.trackPendingTransfer(c.getPendingTransfers(nodes[lastReplica].Name), sizeBytes, results, time.AfterFunc(pendingTransferTimeout+transferTime, cancel))
	}
	return nil
}

// trackPendingTransfer accounts for the third transfer until it ends.
func (c *Client) trackPendingTransfer(state *pendingTransfers, sizeBytes int64, results <-chan stageResult, timeout *time.Timer) {
	state.pendingBytes.Add(sizeBytes)
	go func() {
		<-results
		timeout.Stop()
		state.pendingBytes.Add(-sizeBytes)
	}()
}

func (p *pendingTransfers) isProgressing() bool {
	return time.Since(time.Unix(0, p.succeededAt.Load())) < progressTimeout
}

// GetLagBytes returns the most bytes that a working replica of shard has yet to store of parts that two others have.
func (c *Client) GetLagBytes(shard int) (lagBytes int64) {
	for _, node := range c.topology.GetReplicas(shard) {
		if state := c.getPendingTransfers(node.Name); state.isProgressing() {
			lagBytes = max(lagBytes, state.pendingBytes.Load())
		}
	}
	return lagBytes
}

func (c *Client) sendParts(ctx context.Context, nodeName string, request *StageRequest, parts []Part) error {
	state := c.getPendingTransfers(nodeName)
	if pendingBytes := state.pendingBytes.Load(); pendingBytes > maxPendingBytes && !state.isProgressing() {
		return fmt.Errorf("%d bytes of earlier parts are pending, above maxPendingBytes (%d)", pendingBytes, maxPendingBytes)
	}
	stream, err := StageMethod.OpenBuffered(ctx, c.peers, nodeName, request)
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
