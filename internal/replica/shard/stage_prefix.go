package shard

import (
	"context"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// The copy of a large part takes about as long as its build. The start of the part, its prefix, therefore travels while the rest is
// built. The receiver holds it in memory, and stores nothing before the StageRequest (journal/commit-latency.md).

// PrefixedStageMethod is StageMethod with some of the bytes before the StageRequest. Its request is the UUID of the table. A
// handler that has memory for MaxPrefixBytes first sends an empty message. It needs clusterformat.Version5.
var PrefixedStageMethod = peer.NewStreamMethod[string]("group.stage_prefixed")

const (
	// MaxPrefixBytes bounds the bytes before the StageRequest.
	MaxPrefixBytes = 16 << 20
	// prefixStepBytes is the least growth of a prefix that is worth a wakeup of the sender and the receiver.
	prefixStepBytes = 256 << 10
	// prefixedStageTimeout covers the build and the whole transfer.
	prefixedStageTimeout = 2 * stageTimeout
)

type prefixReporterKey struct{}

// GetPrefixReporter returns a function for the InsertRequest.Build that has ctx, or nil. Build can call it with each longer prefix of the
// Data of its first part. It must not change or reuse those bytes before its release runs, and never after an error.
func GetPrefixReporter(ctx context.Context) func(prefix []byte) {
	report, _ := ctx.Value(prefixReporterKey{}).(func([]byte))
	return report
}

// prefixTransfer sends a prefix to one replica.
type prefixTransfer struct {
	prefixes chan []byte // Has the longest one that the sender has not taken.
	deadline time.Time
	cancel   context.CancelFunc
	stopped  chan struct{}
	// These are valid once stopped is closed. stream is nil after a failure.
	stream    *peer.Stream
	sentBytes int
}

func (c *Client) startPrefixTransfer(nodeName, table string) *prefixTransfer {
	t := &prefixTransfer{prefixes: make(chan []byte, 1), deadline: time.Now().Add(prefixedStageTimeout), stopped: make(chan struct{})}
	var ctx context.Context
	ctx, t.cancel = context.WithDeadline(context.Background(), t.deadline)
	cores.Go(func() {
		defer close(t.stopped)
		stream, err := PrefixedStageMethod.OpenBuffered(ctx, c.peers, nodeName, &table)
		if err != nil {
			return
		}
		if t.sendPrefixes(stream) != nil {
			_ = stream.Close()
			return
		}
		t.stream = stream
	})
	return t
}

func (t *prefixTransfer) sendPrefixes(stream *peer.Stream) error {
	for prefix := range t.prefixes {
		if _, err := stream.Write(prefix[t.sentBytes:]); err != nil {
			return err
		}
		t.sentBytes = len(prefix)
	}
	return stream.Receive(&struct{}{})
}

// extend does not block. Only the goroutine of the build calls it.
func (t *prefixTransfer) extend(prefix []byte) {
	select {
	case <-t.prefixes:
	default:
	}
	t.prefixes <- prefix
}

// stop ends the transfer at once, and returns when it no longer reads the prefix.
func (t *prefixTransfer) stop() {
	t.cancel()
	if <-t.stopped; t.stream != nil {
		_ = t.stream.Close()
	}
}

// complete sends request and the rest of parts, after prefixes has been closed. Unless isAnnounced, the replica has stored nothing,
// and can get the parts again. Otherwise it must not, because a second transfer would overwrite files that it counts as durable.
func (t *prefixTransfer) complete(ctx context.Context, request *StageRequest, parts []Part) (isAnnounced bool, err error) {
	defer t.stop()
	if deadline, _ := ctx.Deadline(); deadline.After(t.deadline) {
		return false, nil
	}
	defer context.AfterFunc(ctx, t.cancel)()
	if <-t.stopped; t.stream == nil {
		return false, nil
	}
	if err := t.stream.Send(request); err != nil {
		return true, err
	}
	if _, err := t.stream.Write(parts[0].Data[t.sentBytes:]); err != nil {
		return true, err
	}
	return true, sendAndWait(t.stream, parts[1:])
}

// sendAndWait sends the bytes of parts, and returns the result of the handler.
func sendAndWait(stream *peer.Stream, parts []Part) (err error) {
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
	return stream.Wait()
}
