package ingest

import (
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// A node's concurrent inserts belong to many shards, so few of them could share a part. A server therefore relays the undecoded
// input of a backfill to a replica of its shard. This file has what both nodes decide, and package relay the transport.
// journal/insert-relay.md has the measurements.
const (
	// A smaller input is decoded and forwarded to the leader, and a larger one makes a part of its own.
	MinRelayedBytes = 128 << 10
	MaxRelayedBytes = maxLiveInsertBytes
	// minRelayedVolumeBytes is the volume of a flow below which its inserts would hardly meet in their shard either.
	minRelayedVolumeBytes = 2 << 20
)

// Origin describes a relayed insert as the node that received it has begun it.
type Origin struct {
	NodeName     string
	TableUUID    string
	TableVersion uint64
	IsBusy       bool          // The client's connection.
	WaitTime     time.Duration // For admission on that node.
	Interval     Interval      `cbor:",omitzero"`
}

// getKnownShard returns the shard of the insert, or 0 if only its rows will tell.
func (i *Insert) getKnownShard() int {
	switch {
	case i.options.Sink != nil:
		return 0
	case i.input.Kind == identity.Token:
		return i.selectShard(insertid.Identity{RoutingID: identity.MakeTokenID(i.input.GetToken()), IsToken: true})
	case i.input.Kind == identity.Stream:
		return i.selectShard(insertid.Identity{Stream: i.options.Stream})
	}
	return i.options.ShardID
}

// getShareKey returns the key of shardNumber in a limiter.
func (i *Insert) getShareKey(shardNumber int) int {
	if i.table.ShardCount <= 1 {
		return 0
	}
	return shardNumber
}

// canRelay requires an identity under which the insert can be repeated if the replica does not answer.
func (i *Insert) canRelay() bool {
	config := &i.service.config
	return (i.input.Kind == identity.Token || i.input.Kind == identity.Stream) && i.options.Origin == nil && i.getShareKey(i.getKnownShard()) != 0 &&
		i.getKnownShard() != config.Shard && config.FormatVersion.Get() >= clusterformat.Version4 &&
		!(i.canQueue() && i.getMonitor().isBypassed(i.getKnownShard()))
}

// MayBeRelayed reports whether ShouldRelay can be true for some insert.
func (a *Admission) MayBeRelayed() bool { return a.suitsRelay }

// ShouldRelay reports whether the server is to collect the input without decoding it, and to relay it. If the input
// is not saved that way, the server calls Attach and decodes it from its start.
func (i *Insert) ShouldRelay(a *Admission) bool {
	if !a.isRelayed && a.suitsRelay && i.canRelay() && a.lane.relayMemory.hasCapacityFor(i.getKnownShard(), a.sizeBytes) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.isRelayed, a.estimateBytes = true, readerOverheadBytes+a.sizeBytes
		a.moveReservation(&a.lane.relayMemory, i.getKnownShard())
	}
	return a.isRelayed
}

// BeginRelay follows the end of the input. The insert uses and releases admission from then on.
func (i *Insert) BeginRelay(admission *Admission) (shardNumber int, origin Origin) {
	i.admission = admission
	admission.estimateTimer.Stop()
	admission.DiscardPending()
	_ = admission.updateMemory() // A smaller charge cannot fail.
	admission.dropEstimate()
	return i.getKnownShard(), Origin{
		NodeName: i.service.config.NodeName, TableUUID: i.table.UUID, TableVersion: i.table.Version, IsBusy: admission.isBusy, WaitTime: admission.waitTime,
	}
}

// CanRelayImmediately reports whether every replica takes an input that it has not asked for.
func (i *Insert) CanRelayImmediately() bool {
	return i.service.config.FormatVersion.Get() >= clusterformat.Version5
}

// FinishRelay makes Commit return the answer of the replica.
func (i *Insert) FinishRelay(result Result, err error) {
	i.result, i.relayOutcome = result, &outcome{isDuplicate: result.Duplicate, err: err}
}

// RecordLostRelay says that the replica has not answered, and may have saved the rows or may yet do so.
func (i *Insert) RecordLostRelay(cause error) { i.otherAttemptError = cause }

// ExplainRefusal returns err, unless that would claim that nothing was saved although a relay was lost.
func (i *Insert) ExplainRefusal(err error) error {
	if !errcode.IsRetryable(err) || errcode.Is(err, errcode.UnknownStatusOfInsert) {
		return err
	}
	return i.reconcileRelay(outcome{err: err}).err
}

func (i *Insert) reconcileRelay(local outcome) outcome {
	if i.otherAttemptError == nil {
		return local
	}
	return reconcileAttempts(forwardResult{outcome: outcome{err: i.otherAttemptError}, isLost: true}, local)
}

// hasOtherAttempt reports whether another node can have saved the rows for the same request. See commitRequest.isForwarded.
func (i *Insert) hasOtherAttempt() bool { return i.options.Origin != nil || i.otherAttemptError != nil }

// HasRows reports whether any row has been appended. Only the origin knows what an insert without rows means.
func (i *Insert) HasRows() bool { return i.result.RowCount > 0 }

// IsFinalForRelay reports whether the error of a relayed Commit is for the client. After any other, nothing was saved, and the origin
// makes its own attempt, which follows DDL and explains bad input.
func IsFinalForRelay(err error) bool {
	return errcode.Is(err, errcode.UnknownStatusOfInsert) ||
		errcode.IsRetryable(err) && !errcode.Is(err, shard.VersionPassed) && !errors.Is(err, errForwardAfterWindow)
}
