package faults

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// Both rows select shard 1 while the table has the column zone, and shard 2 after its drop.
const movedRow, otherMovedRow = `{"c1":6}`, `{"c1":2}`

// startWithLostRow saves movedRow, loses it with the stopped replica 0 of shard 1, and drops the column zone.
func startWithLostRow(t *testing.T) *raceFixture {
	return startWithLostInsert(t, ingest.Options{})
}

// startWithLostInsert is startWithLostRow for an insert with options.
func startWithLostInsert(t *testing.T, options ingest.Options) *raceFixture {
	f := startRaceFixture(t, 2)
	first := f.shards[0]
	zone := schema.Column{ID: 4, Name: "zone", Type: column.String, DefaultKind: schema.Default, Expression: "timezone()"}
	f.applyColumns(schema.Deduplication{}, zone)
	require.NoError(t, f.runInsert(writingNode, ingest.Options{ShardID: 1}, "JSONEachRow", "{}"))
	first.Sync()
	first.Stop(2)
	require.NoError(t, f.runInsert(writingNode, options, "JSONEachRow", movedRow))
	f.requireRowCounts(2, 0)
	loseFirstReplica(first)
	f.applyColumns(schema.Deduplication{DroppedColumns: []schema.Column{zone}, HasDroppedSessionDefault: true, DigestKeyID: 1}) // As in a table from cluster format version 4.
	f.requireRowCounts(1, 0)
	return f
}

// loseFirstReplica stops replica 0, erases replica 1, and restores the history of the stopped replica 2.
func loseFirstReplica(s *shardtest.Shard) {
	s.Stop(0, 1)
	s.Replicas[1].Disk = shardtest.NewDisk()
	s.WipeRegistry()
	s.Start(1, 2)
	s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[0].Name}})
}

// breakpoint blocks the callers of suspend until resume is called, or the test ends.
type breakpoint struct {
	isReached atomic.Bool
	resumed   <-chan struct{}
	resume    func()
}

func newBreakpoint(t *testing.T) *breakpoint {
	ctx, cancel := context.WithCancel(t.Context())
	return &breakpoint{resumed: ctx.Done(), resume: cancel}
}

func (b *breakpoint) suspend() {
	b.isReached.Store(true)
	<-b.resumed
}

func (b *breakpoint) checkReached(context.Context) error {
	if !b.isReached.Load() {
		return errors.New("the breakpoint was not reached")
	}
	return nil
}

// checkAmbiguousRetry takes the result of an insert without a token that repeats salvaged rows, whose age is unknown.
func checkAmbiguousRetry(t *testing.T, err error) {
	t.Helper()
	if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), "saved already") {
		t.Errorf("retry: error %v, expected code %d for rows that are saved already", err, errcode.IncorrectData)
	}
}

func TestSalvageBetweenLookupAndCommitDoesNotDoubleRetry(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		nodeName   string
		isReserved bool
	}{
		"before the reservation": {writingNode, false},
		"after the reservation":  {writingNode, true},
		"forwarded":              {forwardingNode, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, write := startWithLostRow(t), newBreakpoint(t)
			suspendWrite := func(request *shard.InsertRequest) {
				if !scenario.isReserved {
					write.suspend()
				}
				build := request.Build
				request.Build = func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
					defer write.suspend()
					return build(ctx, selections)
				}
			}
			f.writeHook.Store(&suspendWrite)
			result := make(chan error, 1)
			go func() { result <- f.runInsert(scenario.nodeName, ingest.Options{}, "JSONEachRow", movedRow) }()
			f.shards[0].WaitUntil("the retry has finished its lookups", write.checkReached)
			f.shards[0].Start(0)
			f.requireRowCounts(2, 0)
			write.resume()
			checkAmbiguousRetry(t, <-result)
			f.requireRowCounts(2, 0)
		})
	}
}

func TestRetryBetweenLookupAndCommitOfSalvageIsNotDoubled(t *testing.T) {
	t.Parallel()
	f, staging := startWithLostRow(t), newBreakpoint(t)
	for _, replica := range f.shards[0].Replicas[1:] {
		replica.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if operation.Name == "create" && strings.Contains(operation.Path, "/parts/") {
				staging.suspend()
			}
			return perform()
		})
	}
	f.shards[0].Start(0)
	f.shards[0].WaitUntil("the salvage stages its part", staging.checkReached)
	if err := f.tryInsert(t.Context(), writingNode, ingest.Options{}, "JSONEachRow", movedRow); err != nil && !errcode.IsRetryable(err) {
		t.Errorf("retry during the salvage: error %v, expected a retryable one", err)
	}
	require.NoError(t, f.runInsert(writingNode, ingest.Options{}, "JSONEachRow", otherMovedRow))
	staging.resume()
	f.shards[0].Sync()
	checkAmbiguousRetry(t, f.runInsert(writingNode, ingest.Options{}, "JSONEachRow", movedRow))
	if rowCounts := f.countRows(); rowCounts[0]+rowCounts[1] != 3 {
		t.Errorf("the shards have %v rows, expected a total of 3", rowCounts)
	}
}
