package ingest

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// prepareRequest reads one row of CSV on the leader, and returns the request that would write it.
func prepareRequest(ctx context.Context, f *fixture, options Options, row string) *commitRequest {
	insert, err := f.leader.Begin(ctx, testTable, options)
	require.NoError(f.t, err)
	f.t.Cleanup(insert.Abort)
	reader, err := format.NewReader("CSV", strings.NewReader(row), format.ReaderOptions{Fields: insert.Fields()})
	require.NoError(f.t, err)
	require.NoError(f.t, insert.AppendAll(reader))
	if insert.content == nil {
		target := insertid.NewRandomIdentity()
		if insert.hasher != nil {
			target = insert.hasher.MakeTokenIdentity()
		}
		return insert.makeCommitRequest(ctx, insert.makeRequest(target))
	}
	var request *commitRequest
	insert.content.ComputeIdentities()
	require.NoError(f.t, insert.content.Save(ctx, func(target insertid.Request) shard.Outcome {
		request = insert.makeCommitRequest(ctx, target)
		return shard.Outcome{}
	}).Err)
	return request
}

func TestBatchLeavesOutOnlyDisconnectedClients(t *testing.T) {
	f := newFixture(t, 0)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	disconnected := clientconn.NewContext(t.Context(), connection)
	requests := []*commitRequest{
		prepareRequest(disconnected, f, Options{Token: "abandoned"}, "1,1,a"), prepareRequest(disconnected, f, Options{Token: "retried"}, "2,1,a"),
		prepareRequest(t.Context(), f, Options{Token: "other"}, "3,1,a"), prepareRequest(t.Context(), f, Options{Token: "retried"}, "2,1,a"),
	}
	require.NoError(t, connection.Close())
	f.leader.saveBatch(requests)
	for index, expected := range []string{"refused", "refused", "saved", "saved"} {
		if actual := requests[index].String(); actual != expected {
			t.Errorf("insert %d: %s (%v), expected %s", index, actual, requests[index].err, expected)
		}
	}
	if diff := cmp.Diff([][]uint64{{3}, {2}}, f.readNumbers(1)); diff != "" {
		t.Errorf("IDs of each part (-expected +actual):\n%s", diff)
	}
}

// scriptedShard replaces the Insert of a shard client.
type scriptedShard struct {
	Shards
	insert func(context.Context, shard.InsertRequest) shard.Outcome
}

func (s scriptedShard) Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome {
	return []shard.Outcome{s.insert(ctx, request)}
}

// The first attempt is logged with an unknown outcome, and other inserts fill the window before the second.
func TestAttemptAfterWindowDoesNotRepeatRows(t *testing.T) {
	f, partCount := newFixture(t, 0), 0
	f.leader.config.Shards = scriptedShard{f.leaderClient, func(ctx context.Context, request shard.InsertRequest) shard.Outcome {
		if block := request.Blocks[0]; block.Window == (manifest.Window{}) {
			if block.Generation != 4 {
				return shard.Outcome{Err: errors.New("the block does not name the generation of its first attempt")}
			}
			return shard.Outcome{Duplicate: true}
		}
		for _, generation := range []uint32{4, 5} {
			parts, _, err := request.Build(ctx, []shard.Selection{{Generation: generation, MayBeWritten: partCount > 0}})
			require.NoError(t, err)
			partCount += len(parts)
		}
		return shard.Outcome{}
	}}
	request := prepareRequest(t.Context(), f, Options{Deduplicate: true}, "1,1,a")
	f.leader.saveBatch([]*commitRequest{request})
	if request.String() != "saved" || partCount != 1 {
		t.Errorf("%s (%v) with %d parts, expected saved with 1", request, request.err, partCount)
	}
}

// The rows outside the window can be those of the sender's own attempt, so only the sender may write them again.
func TestForwardDoesNotStartLaterGeneration(t *testing.T) {
	f := newFixture(t, 0)
	var leaderPartCount, followerPartCount atomic.Int32
	for service, partCount := range map[*Service]*atomic.Int32{f.leader: &leaderPartCount, f.follower: &followerPartCount} {
		service.config.Shards = scriptedShard{f.leaderClient, func(ctx context.Context, request shard.InsertRequest) shard.Outcome {
			parts, _, err := request.Build(ctx, []shard.Selection{{Generation: 1}})
			partCount.Add(int32(len(parts)))
			return shard.Outcome{Err: err}
		}}
	}
	_, err := insertText(t.Context(), f.follower, Options{Deduplicate: true}, "CSV", "1,1,a\n")
	require.NoError(t, err)
	if leaderPartCount.Load() != 0 || followerPartCount.Load() != 1 {
		t.Errorf("the leader built %d parts and the sender %d, expected 0 and 1", leaderPartCount.Load(), followerPartCount.Load())
	}
}

// Admission is slow, and the shard never answers.
func TestWaitsOfInsertShareOneDeadline(t *testing.T) {
	f := newFixture(t, 0)
	f.leader.config.Shards = scriptedShard{f.leaderClient, func(ctx context.Context, _ shard.InsertRequest) shard.Outcome {
		<-ctx.Done()
		return shard.Outcome{Err: ctx.Err()}
	}}
	synctest.Test(t, func(t *testing.T) {
		start, memory := time.Now(), &f.leader.liveLane.memory
		memory.add(0, memory.capacity)
		time.AfterFunc(admissionTimeout-time.Second, func() { memory.add(0, -memory.capacity) })
		_, err := insertText(t.Context(), f.leader, Options{}, "CSV", "1,1,a\n")
		if elapsed := time.Since(start).Round(time.Second); elapsed != insertTimeout || !errcode.IsRetryable(err) {
			t.Errorf("error %v after %v, expected a retryable one after %v", err, elapsed, insertTimeout)
		}
	})
}

// The leader does not compare the blocks of one entry with each other.
func TestRequestsThatShareAnyIDGetSeparateEntries(t *testing.T) {
	f := newFixture(t, 1<<30)
	makeRequest := func(ids [3]byte) *commitRequest {
		return &commitRequest{ctx: t.Context(), lane: &f.leader.liveLane, Request: insertid.Request{Table: testTable, Shard: 1, Identity: insertid.Identity{
			BlockID: schema.BlockID{ids[0]}, AliasID: schema.BlockID{ids[1]}, Keys: schema.InsertKeys{RequestID: schema.BlockID{ids[2]}},
		}}}
	}
	for ids, expectedCount := range map[[3]byte]int{{4, 5, 6}: 1, {1, 5, 6}: 2, {4, 2, 6}: 2, {4, 5, 3}: 2, {3, 5, 6}: 2} {
		f.nodeNames = nil
		if f.leader.saveBatch([]*commitRequest{makeRequest([3]byte{1, 2, 3}), makeRequest(ids)}); len(f.nodeNames) != expectedCount {
			t.Errorf("IDs %v: %d entries, expected %d", ids, len(f.nodeNames), expectedCount)
		}
	}
}
