package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func TestSharedConfirmationIncludesEarlierCommits(t *testing.T) {
	const readerCount, readCount = 32, 200
	var confirmer readConfirmer
	var committedIndex, requestCount atomic.Uint64
	submit := func(context.Context) (replication.Reply, error) {
		requestCount.Add(1)
		reply := replication.Reply{Position: manifest.Position{Index: committedIndex.Load()}}
		time.Sleep(100 * time.Microsecond)
		return reply, nil
	}
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for range readCount {
				time.Sleep(rand.N(200 * time.Microsecond))
				index := committedIndex.Add(1)
				if reply, err := confirmer.confirm(t.Context(), submit); err != nil || reply.Position.Index < index {
					t.Errorf("position %d and error %v, expected at least %d", reply.Position.Index, err, index)
					return
				}
			}
		})
	}
	if readers.Wait(); requestCount.Load() == readerCount*readCount {
		t.Error("no two reads have shared a request")
	}
}

func TestStalledConfirmationDoesNotBlockLaterReads(t *testing.T) {
	var confirmer readConfirmer
	ctx, cancel := context.WithCancel(t.Context())
	_, err := confirmer.confirm(ctx, func(context.Context) (replication.Reply, error) {
		cancel()
		<-t.Context().Done()
		return replication.Reply{}, errors.New("the leader has stalled")
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
	}
	_, err = confirmer.confirm(t.Context(), func(ctx context.Context) (replication.Reply, error) { return replication.Reply{}, ctx.Err() })
	require.NoError(t, err)
}
