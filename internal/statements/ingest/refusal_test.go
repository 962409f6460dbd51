package ingest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// refusingShard refuses each request that has rows to write, and records the reported refusals.
type refusingShard struct {
	Shards
	refusal     error
	selectRows  func(blocks []shard.Block) []shard.Selection
	reportedIDs []schema.BlockID
}

func (s *refusingShard) Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome {
	result := shard.Outcome{Duplicate: true}
	if selections := s.selectRows(request.Blocks); selections != nil {
		result = shard.Outcome{Err: s.refusal}
		if _, release, err := request.Build(ctx, selections); err != nil {
			result.Err = err
		} else {
			release()
		}
	}
	return slices.Repeat([]shard.Outcome{result}, len(request.Blocks))
}

func (s *refusingShard) ReportRefusal(_ context.Context, _ manifest.GroupID, id schema.BlockID, _ manifest.Window) {
	s.reportedIDs = append(s.reportedIDs, id)
}

func TestPartLimitDoesNotEndWindowOfRetry(t *testing.T) {
	for name, c := range map[string]struct {
		selections          []shard.Selection
		expectedReportCount int
	}{"duplicate": {nil, 0}, "new": {[]shard.Selection{{}}, 0}, "partial": {[]shard.Selection{{SavedPartitions: []string{"1"}}}, 1}} {
		f, refusal := newFixture(t, 0), errcode.New(errcode.TooManyParts, "merges are behind")
		shards := &refusingShard{Shards: f.leaderClient, selectRows: func([]shard.Block) []shard.Selection { return c.selections }}
		f.leader.config.Shards = scriptedShard{shards, func(ctx context.Context, request shard.InsertRequest) shard.Outcome {
			if request.PartitionIDs != nil { // As if it were combined with an insert into a full partition.
				return shard.Outcome{Err: refusal}
			}
			return shards.Insert(ctx, request)[0]
		}}
		result, err := insertText(t.Context(), f.leader, Options{Deduplicate: true}, "CSV", "1,1,a\n2,2,a\n")
		if isDuplicate := c.selections == nil; result.Duplicate != isDuplicate || errcode.Is(err, errcode.TooManyParts) == isDuplicate {
			t.Errorf("%s: result %+v and error %v, expected a duplicate: %t", name, result, err, isDuplicate)
		}
		if len(shards.reportedIDs) != c.expectedReportCount {
			t.Errorf("%s: %d refusals were reported, expected %d", name, len(shards.reportedIDs), c.expectedReportCount)
		}
	}
}

func TestDuplicateSucceedsBesideFailedStaging(t *testing.T) {
	f := newFixture(t, 0)
	retry, other := prepareRequest(t.Context(), f, Options{Deduplicate: true}, "1,1,a"), prepareRequest(t.Context(), f, Options{Deduplicate: true}, "2,1,a")
	f.leader.config.Shards = &refusingShard{
		Shards: f.leaderClient, refusal: errcode.New(errcode.TooFewLiveReplicas, "the disks are full"),
		selectRows: func(blocks []shard.Block) []shard.Selection {
			if index := slices.IndexFunc(blocks, func(block shard.Block) bool { return block.ID == other.BlockID }); index >= 0 {
				return []shard.Selection{{Block: index}}
			}
			return nil
		},
	}
	f.leader.saveBatch([]*commitRequest{retry, other})
	if !retry.isDuplicate || !errcode.Is(other.err, errcode.TooFewLiveReplicas) {
		t.Errorf("outcomes %v and %v, expected a duplicate and a refusal", retry.outcome, other.outcome)
	}
}

func TestRefusalOfBufferedPartialRetryIsReported(t *testing.T) {
	for code, timeout := range map[errcode.Code]time.Duration{errcode.TooFewLiveReplicas: insertTimeout, errcode.TooManySimultaneousQueries: 0} {
		for expectedReportCount, selection := range []shard.Selection{{}, {SavedPartitions: []string{"1"}}} {
			f := newFixture(t, 0)
			shards := &refusingShard{
				Shards: f.leaderClient, refusal: errcode.New(errcode.TooFewLiveReplicas, "the disks are full"),
				selectRows: func([]shard.Block) []shard.Selection { return []shard.Selection{selection} },
			}
			f.leader.config.Shards = shards
			insert, err := f.leader.Begin(t.Context(), testTable, Options{Deduplicate: true})
			require.NoError(t, err)
			reader, err := format.NewReader("CSV", strings.NewReader("1,1,a\n2,2,a\n"), format.ReaderOptions{Fields: insert.Fields()})
			require.NoError(t, err)
			require.NoError(t, insert.AppendAll(reader))
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err = insert.Commit(ctx)
			cancel()
			if !errcode.Is(err, code) || len(shards.reportedIDs) != expectedReportCount {
				t.Errorf("error %v and %d reports, expected code %d and %d reports", err, len(shards.reportedIDs), code, expectedReportCount)
			}
		}
	}
}
