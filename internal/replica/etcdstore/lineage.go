package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	lineageKey = "lineage"
	// minRaftIndex is the least number of entries without a write (restarts, elections, failed transactions) that a
	// restored etcd must log before its first check for the restore to be missed. Each later revision adds one.
	minRaftIndex = 1024
	// The shards share paddingConcurrency requests that advance a Raft index below minRaftIndex. A node can be the only
	// one, so it doubles a smaller share in each round, up to lonePaddingConcurrency.
	paddingConcurrency     = 128
	lonePaddingConcurrency = 16
)

// lineageRecord is the value of lineageKey.
//
// An entry of etcd's Raft log advances the revision by at most one, so the Raft index minus the revision never decreases.
// A snapshot restore keeps or bumps the revision and starts a new log. journal/etcd-lineage.md has the alternatives.
type lineageRecord struct {
	Lineage uint64 `cbor:"1,keyasint"`
	// MinOffset is a lower bound of that difference from the write of this record onwards.
	MinOffset int64 `cbor:"2,keyasint"`
}

// matches reports whether the record was written in the Raft log that status describes. etcd reads the revision before
// the commit index, so concurrent writes cannot cause a mismatch. A record that implies less than minRaftIndex was
// copied from another etcd, and would hide the next restore.
func (r lineageRecord) matches(status *etcdserverpb.StatusResponse) bool {
	impliedIndex := status.GetHeader().GetRevision() + r.MinOffset
	return minRaftIndex <= impliedIndex && impliedIndex <= int64(status.GetRaftIndex())
}

// lineageCheck is shared by the callers that arrive before it starts.
type lineageCheck struct {
	isStarted bool          // Guarded by Store.mutex.
	done      chan struct{} // Closed when the fields below are set.
	attempt   int           // The number of consecutive checks that failed before this one.
	lineage   uint64
	err       error
}

// ReadLineage returns a random, nonzero number that changes when etcd is restored from a snapshot, a node
// notices a rollback of its data directories, or the cluster's keys are deleted.
// Restarts, elections, compaction, defragmentation and the replacement of a member keep it. The result comes
// from a check that starts after the call. It is one attempt: after an error, the next call uses another member.
func (s *Store) ReadLineage(ctx context.Context) (uint64, error) {
	s.mutex.Lock()
	if previous := s.lastLineageCheck; previous == nil || previous.isStarted {
		s.lastLineageCheck = &lineageCheck{done: make(chan struct{})}
		go s.runLineageCheck(s.lastLineageCheck, previous)
	}
	check := s.lastLineageCheck
	s.mutex.Unlock()
	select {
	case <-check.done:
		return check.lineage, check.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (s *Store) runLineageCheck(check, previous *lineageCheck) {
	defer close(check.done)
	if previous != nil {
		<-previous.done
		if previous.err != nil {
			check.attempt = previous.attempt + 1
		}
	}
	s.mutex.Lock()
	check.isStarted = true
	s.mutex.Unlock()
	ctx := s.client.Ctx() // One caller's cancellation must not fail the others.
	check.lineage, check.err = s.verifyLineage(ctx, check.attempt)
}

// verifyLineage returns the stored lineage, after replacing a record that is absent, damaged, revoked or from another Raft log.
func (s *Store) verifyLineage(ctx context.Context, attempt int) (uint64, error) {
	key := GetClusterPrefix(s.cluster) + lineageKey
	for paddingCount := max(1, paddingConcurrency/s.shardCount); ; {
		status, err := s.readStatus(ctx, attempt)
		if err != nil {
			return 0, err
		}
		stored, header, err := s.readKey(ctx, key, attempt)
		if err != nil {
			return 0, err
		}
		// revision includes every entry up to the index of status, so their difference is a lower bound.
		revision := header.GetRevision()
		var record lineageRecord
		decodeError, statusRevision := manifest.DecodeValue(stored.GetValue(), &record), status.GetHeader().GetRevision()
		// Only a rollback lowers the revision, or brings back a lineage that was replaced.
		if revision < s.lastRevision || record.Lineage != s.lastLineage {
			s.revokedLineages.Store(s.lastLineage, nil)
		}
		switch _, isRevoked := s.revokedLineages.Load(record.Lineage); {
		case statusRevision < stored.GetModRevision() || statusRevision > revision: // status precedes the record, or a restore.
		case decodeError == nil && record.matches(status) && !isRevoked:
			s.lastLineage, s.lastRevision = record.Lineage, revision
			return record.Lineage, nil
		case errors.Is(decodeError, manifest.ErrUnknownVersion):
			err = fmt.Errorf("etcd key %s: %w", key, decodeError)
		case status.GetRaftIndex() >= minRaftIndex:
			record = lineageRecord{Lineage: 1 + rand.Uint64N(math.MaxUint64), MinOffset: int64(status.GetRaftIndex()) - revision}
			err = s.swapKey(ctx, key, stored, manifest.EncodeValue(record), attempt)
		case decodeError == nil: // Entries without a write could make the record match again, so it is erased first.
			err = s.swapKey(ctx, key, stored, nil, attempt)
		default:
			err = s.padRaftLog(ctx, key+"/padding", paddingCount, attempt)
			paddingCount = max(paddingCount, min(2*paddingCount, lonePaddingConcurrency))
		}
		if err != nil {
			return 0, err
		}
	}
}

func (s *Store) readStatus(ctx context.Context, attempt int) (*etcdserverpb.StatusResponse, error) {
	return callMember(ctx, s, s.getReadDelay(), attempt, func(ctx context.Context, member int) (*etcdserverpb.StatusResponse, error) {
		var header metadata.MD
		sentAt := time.Now()
		status, err := etcdserverpb.NewMaintenanceClient(singleAttemptConnection{s.connections[member]}).
			Status(ctx, &etcdserverpb.StatusRequest{}, grpc.WaitForReady(true), grpc.Header(&header))
		if err == nil && etcdclock.HasProof(header, sentAt, time.Now()) {
			s.clockProofs.LoadOrStore(status.GetRaftTerm(), true)
		} else if err == nil {
			s.clockProofs.Store(status.GetRaftTerm(), false)
		}
		return status, err
	})
}

// mayBeReverted reports whether etcd can run on an old image of its memory from raftTerm. It follows a ReadLineage.
// A later proof in the same term does not count, because a clock that is slewed catches up without a jump.
func (s *Store) mayBeReverted(raftTerm uint64) bool {
	isProven, _ := s.clockProofs.Load(raftTerm)
	return isProven != true
}

// padRaftLog appends count entries to etcd's Raft log that write key. Each advances the revision too, so they
// cannot hide a restore from another cluster on the same etcd.
func (s *Store) padRaftLog(ctx context.Context, key string, count, attempt int) error {
	_, err := callMember(ctx, s, s.getReadDelay(), attempt, func(ctx context.Context, member int) (struct{}, error) {
		return struct{}{}, cmp.Or(wait.RunAll(count, count, func(int) error {
			_, err := s.members[member].Put(ctx, key, "")
			return err
		})...)
	})
	return err
}
