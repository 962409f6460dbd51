package ingest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// newShardedInsert begins an insert with a token into a table of three shards.
func newShardedInsert(t *testing.T, service *Service, options Options) *Insert {
	table := *testTable
	table.ShardCount = 3
	insert, err := service.Begin(t.Context(), &table, options)
	require.NoError(t, err)
	return insert
}

// loadRows runs an insert as a server does.
func loadRows(t *testing.T, insert *Insert, data string) error {
	defer insert.Abort()
	admission, err := insert.service.Admit(t.Context(), AdmissionRequest{Insert: insert, SizeBytes: int64(len(data))})
	if err != nil {
		return err
	}
	defer admission.Release()
	if err := insert.Attach(admission); err != nil {
		return err
	}
	reader, err := format.NewReader("CSV", admission.NewReader(strings.NewReader(data)), format.ReaderOptions{Fields: insert.Fields()})
	if err == nil {
		err = insert.AppendAll(reader)
	}
	if err == nil {
		_, err = insert.Commit(t.Context())
	}
	return err
}

// Shards 2 and 3 never answer, and their loaders offer four times the memory of the node.
func TestFrozenShardsDelayNoInsertIntoAnother(t *testing.T) {
	const memoryBytes, loaderCount = 32 << 20, 128
	service, data := newFixture(t, memoryBytes).leader, strings.Repeat("1,1,"+strings.Repeat("a", 1<<10)+"\n", 1<<10)
	service.config.Shards = scriptedShard{service.config.Shards, func(ctx context.Context, request shard.InsertRequest) shard.Outcome {
		if request.Shard != 1 {
			<-ctx.Done()
		}
		return shard.Outcome{Err: ctx.Err()}
	}}
	synctest.Test(t, func(t *testing.T) {
		service.scheduler = scheduler.New(2)
		var loaders sync.WaitGroup
		for index := range loaderCount {
			insert := newShardedInsert(t, service, Options{Token: "token", ShardID: 2 + index%2})
			loaders.Go(func() {
				if err := loadRows(t, insert, data); !errcode.IsRetryable(err) {
					t.Errorf("an insert into a frozen shard: error %v, expected a retryable one", err)
				}
			})
		}
		for range 8 {
			time.Sleep(time.Second)
			start := time.Now()
			if err := loadRows(t, newShardedInsert(t, service, Options{Token: "token", ShardID: 1}), data); err != nil || time.Since(start) != 0 {
				t.Errorf("an insert into the healthy shard ended after %v with error %v, expected no wait", time.Since(start), err)
			}
		}
		loaders.Wait()
	})
}

func TestLateShardIsRefusedOnlyIfItHasStalledAboveItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newAdmissionService(64 << 20)
		assign := func(shardNumber int) error {
			admission, err := service.Admit(t.Context(), AdmissionRequest{SizeBytes: 1, Priority: 1})
			require.NoError(t, err)
			defer admission.Release()
			return admission.assignShard(shardNumber)
		}
		service.bulkLane.memory.add(2, 40<<20)
		require.NoError(t, assign(2))
		time.Sleep(2 * stallTime)
		if err := assign(2); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("error %v for the stalled shard, expected a refusal", err)
		}
		require.NoError(t, assign(1))
		service.bulkLane.memory.recordProgress(2)
		require.NoError(t, assign(2))
	})
}

// Another attempt may have saved the rows, and a drop may have made the shard forget them since.
func TestRelayedInsertAndItsRepeatFollowNoDDL(t *testing.T) {
	service := newFixture(t, 0).leader
	service.config.Shards = scriptedShard{service.config.Shards, func(_ context.Context, request shard.InsertRequest) shard.Outcome {
		if request.IsVersionExact {
			return shard.Outcome{Err: errcode.New(shard.VersionPassed, "the shard has logged a drop")}
		}
		return shard.Outcome{}
	}}
	relayed := newShardedInsert(t, service, Options{Token: "token", Origin: &Origin{}})
	if err := loadRows(t, relayed, "1,1,a\n"); err == nil || IsFinalForRelay(err) {
		t.Errorf("the relayed insert: error %v, expected one that declines it", err)
	}
	repeat := newShardedInsert(t, service, Options{Token: "token"})
	repeat.RecordLostRelay(errors.New("the replica is silent"))
	for _, err := range []error{loadRows(t, repeat, "1,1,a\n"), repeat.ExplainRefusal(refuseForOverload("no memory"))} {
		if !errcode.Is(err, errcode.UnknownStatusOfInsert) {
			t.Errorf("the repeat: error %v, expected an unknown outcome", err)
		}
	}
}
