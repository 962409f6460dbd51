package replication

import (
	"fmt"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// Request is a call to a group's leader. At most one operation is set. With none, it asks who leads.
type Request struct {
	Reserve *reservation.Request `cbor:"1,keyasint,omitempty"`
	Commit  *Commit              `cbor:"2,keyasint,omitempty"`
	// Release cancels a ticket, so that its staged files can be removed.
	Release *manifest.Ticket `cbor:"3,keyasint,omitempty"`
	Read    *Read            `cbor:"5,keyasint,omitempty"`
	// Optimize logs one round of merges of a partition, or of all if it is empty. It is refused if several parts must remain.
	Optimize *string `cbor:"6,keyasint,omitempty"`
	Drop     *Drop   `cbor:"7,keyasint,omitempty"`
	// Verify checks the whole registry, and makes each replica compare its inventory with its disk.
	Verify bool `cbor:"8,keyasint,omitempty"`
	// Void gives up rows that no reachable replica holds.
	Void []manifest.Void `cbor:"9,keyasint,omitempty"`
	// HasStagingFailed accompanies Release if fewer than two replicas could store the rows, or any others.
	HasStagingFailed bool `cbor:"20,keyasint,omitempty"`
	// OptimizeThrough, if not 0, accompanies Optimize and limits it to the rows up to this index.
	OptimizeThrough uint64 `cbor:"21,keyasint,omitempty"`
	// Renew restarts the timeout of a ticket whose parts are still being built or staged.
	Renew *manifest.Ticket `cbor:"30,keyasint,omitempty"`
	// Refusal logs a manifest.RefusalPeriod.
	Refusal *Refusal `cbor:"35,keyasint,omitempty"`
	Dequeue *Dequeue `cbor:"80,keyasint,omitempty"`
	// Counted logs the inserts of a backup that have no rows in it.
	Counted []manifest.CountedInsert `cbor:"110,keyasint,omitempty"`
}

// Commit logs parts that two replicas have staged. See reservation.Tickets.Commit.
// Duplicates and conflicts are committed too, so that a deposed leader cannot answer for them from old state.
type Commit struct {
	Ticket     manifest.Ticket `cbor:"1,keyasint,omitzero"`
	Insert     manifest.Insert `cbor:"2,keyasint,omitzero"`
	IsDelivery bool            `cbor:"80,keyasint,omitempty"` // From the insert queue.
	// Holders, if not empty, is the only replica that has staged the parts so far. It needs Reply.AcceptsEarlyCommit.
	Holders manifest.ReplicaSet `cbor:"90,keyasint,omitempty"`
}

// Drop removes parts whose TTL has passed under the schema of Version.
type Drop struct {
	Parts   []manifest.Range
	Version uint64
}

// Read asks for a position that includes every insert acknowledged so far.
type Read struct {
	// IsVersionOnly asks only for the logged table version, which an uncertain epoch can give too.
	IsVersionOnly bool
	// ListsDetachedRows asks for Reply.DetachedRows.
	ListsDetachedRows bool `cbor:",omitempty"`
	// Streams, if not nil, asks for Reply.Streams.
	Streams *stream.Selector `cbor:",omitempty"`
	// ReturnsDefinition asks for Reply.Definition and Reply.GenerationID.
	ReturnsDefinition bool `cbor:",omitempty"`
	// ListsBacklogs asks for Reply.Backlogs.
	ListsBacklogs bool `cbor:",omitempty"`
}

// Outcome is the result of a Request.
type Outcome uint8

// The outcomes.
const (
	Done Outcome = iota
	// Refused: the request had no effect and never will.
	Refused
	// Outdated: like Refused, but a new attempt from the beginning can succeed at once.
	Outdated
	// Unknown: the entry appears whole or not at all.
	Unknown
)

// Reply answers a Request.
type Reply struct {
	ID      uint64  `cbor:"-"`
	Outcome Outcome `cbor:"1,keyasint,omitempty"`
	// Epoch is set if the replica leads.
	Epoch   manifest.Epoch `cbor:"2,keyasint,omitempty"`
	Code    errcode.Code   `cbor:"3,keyasint,omitempty"`
	Message string         `cbor:"4,keyasint,omitempty"`
	// IsTransient says that the refusal is expected to end within moments, as in a failover.
	IsTransient bool `cbor:"5,keyasint,omitempty"`

	Ticket   manifest.Ticket    `cbor:"6,keyasint"`
	Verdicts []manifest.Verdict `cbor:"7,keyasint,omitempty"`
	Position manifest.Position  `cbor:"8,keyasint"`
	// HasEffect says that Optimize or Void logged an entry.
	HasEffect bool   `cbor:"9,keyasint,omitempty"`
	Version   uint64 `cbor:"10,keyasint,omitempty"`
	// IsPending says that Optimize waits for a replica that is catching up, and has to be repeated.
	IsPending bool `cbor:"21,keyasint,omitempty"`
	// Leader names the replica that a follower treats as the leader.
	Leader string `cbor:"12,keyasint,omitempty"`
	// IsFenceInWindow answers a Reserve. See window.IsFenceInWindow.
	IsFenceInWindow bool   `cbor:"13,keyasint,omitempty"`
	ClockSeconds    uint64 `cbor:"20,keyasint,omitempty"` // The manifest.InsertClock.Seconds of a Reserve.
	// DetachedRows answers Read.ListsDetachedRows.
	DetachedRows *manifest.DetachedRows `cbor:"45,keyasint,omitempty"`
	Streams      *stream.Snapshot       `cbor:"70,keyasint,omitempty"` // Answers Read.Streams.
	// Backlogs answers Read.ListsBacklogs.
	Backlogs         []insertqueue.Backlog `cbor:"80,keyasint,omitempty"`
	LacksOnlyReplica bool                  `cbor:"81,keyasint,omitempty"` // See Decision.
	// DetachedQueuePartition accompanies Backlogs. See insertqueue.FindDetachedPartition.
	DetachedQueuePartition string `cbor:"83,keyasint,omitempty"`
	// Rates answers an empty request.
	Rates insertqueue.Rates `cbor:"82,keyasint,omitzero"`
	// ReservedIndex is the last applied index at a Reserve.
	ReservedIndex uint64 `cbor:"41,keyasint,omitempty"`
	// SalvageLookupTicket answers a Reserve with the ticket of the leader's last SalvageLookup, or its epoch and sequence 0.
	SalvageLookupTicket manifest.Ticket `cbor:"67,keyasint,omitzero"`
	// Delay is the time for which the writer of a Reserve waits before it builds its parts, or after a refusal before it asks again.
	Delay time.Duration `cbor:"30,keyasint,omitempty"`
	// AcceptsEarlyCommit answers a Reserve from clusterformat.Version5. A leader or a relay of v0.4 would drop Commit.Holders.
	AcceptsEarlyCommit bool `cbor:"90,keyasint,omitempty"`
	// LacksSecondCopy accompanies the refusal of a Commit with Holders whose ticket stays open.
	LacksSecondCopy bool `cbor:"91,keyasint,omitempty"`
	// NeedsRegistryCheck accompanies the refusal of a Read that one follower has confirmed. Position is valid if a
	// later read of the registry passes registry.Guard.ConfirmsPosition.
	NeedsRegistryCheck bool `cbor:"57,keyasint,omitempty"`
	// MayLackRows accompanies the Position of a Read if a forced restore has given up rows that salvage can still return.
	MayLackRows bool `cbor:"120,keyasint,omitempty"`
	// Salvage, unless it is NoSalvage, says that a replica has such rows. It implies MayLackRows.
	Salvage SalvageStage `cbor:"125,keyasint,omitempty"`
	// LacksRebuiltRows says that those rows can be all that --from-parts has found. It implies a Salvage.
	LacksRebuiltRows bool `cbor:"126,keyasint,omitempty"`
	// MayHaveDoubledRows is the result of that method of stream.Shard. It implies MayLackRows, whose mark says that a result can be wrong.
	MayHaveDoubledRows bool `cbor:"127,keyasint,omitempty"`
	// Definition and GenerationID are those of the manifest. A leader of 81409328 omits them.
	Definition   []byte `cbor:"135,keyasint,omitempty"`
	GenerationID uint64 `cbor:"136,keyasint,omitempty"`
}

// Submit starts request. Exactly one Reply with id follows.
func (g *Group) Submit(id uint64, request *Request) {
	g.reconcile()
	if l := g.leadership; request.Renew != nil && l != nil {
		l.tickets.Renew(*request.Renew, g.clock.Elapsed)
	}
	isWrite := request.Read == nil && request.Release == nil && (request.Reserve != nil || request.Commit != nil ||
		request.Optimize != nil || request.Drop != nil || request.Void != nil || request.Verify || request.Refusal != nil || request.Dequeue != nil || request.Counted != nil)
	refusal, isRefused := g.getRefusal(isWrite)
	if !isRefused && (request.Reserve != nil || request.Commit != nil) {
		refusal, isRefused = g.getInsertRefusal()
	}
	if isRefused {
		if request.Commit != nil && g.leadership != nil {
			g.leadership.tickets.Release(request.Commit.Ticket)
		}
		g.reply(id, refusal)
		return
	}
	switch {
	case request.Reserve != nil:
		g.reply(id, g.reserveTicket(request.Reserve))
	case request.Commit != nil && !g.hasSecondCopy(request.Commit):
		g.holdEarlyCommit(id, request.Commit)
	case request.Commit != nil:
		g.commitTicket(id, request.Commit)
	case request.Read != nil:
		g.startRead(id, request.Read)
	case request.Optimize != nil:
		g.startOptimize(id, *request.Optimize, request.OptimizeThrough)
	case request.Drop != nil:
		g.proposeDrop(id, request.Drop)
	case request.Dequeue != nil:
		g.proposeDequeue(id, request.Dequeue)
	case request.Counted != nil:
		g.propose(&manifest.Entry{Counted: request.Counted}, waiter{id: id})
	case request.Verify:
		g.startVerification(id)
	case request.Refusal != nil:
		g.logRefusal(id, request.Refusal)
	case request.Void != nil:
		g.proposeVoid(id, request.Void)
	default:
		if request.Release != nil {
			g.leadership.tickets.Release(*request.Release)
		}
		if request.HasStagingFailed {
			g.pauseWindowClock(refusalPause)
		}
		l := g.leadership
		g.reply(id, Reply{Rates: l.throughput.Report(g.clock.Elapsed, l.tickets.GetThrottleEnd())})
	}
}

func (g *Group) reply(id uint64, reply Reply) {
	if reply.ID = id; g.leadership != nil && g.leadership.isServing() && reply.Epoch == 0 {
		reply.Epoch = g.leadership.epoch
	}
	g.actions.Replies = append(g.actions.Replies, reply)
}

func refuse(code errcode.Code, format string, arguments ...any) Reply {
	return Reply{Outcome: Refused, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func refuseTransiently(code errcode.Code, format string, arguments ...any) Reply {
	reply := refuse(code, format, arguments...)
	reply.IsTransient = true
	return reply
}

// getRefusal says why the replica cannot take a request now.
func (g *Group) getRefusal(isWrite bool) (Reply, bool) {
	l := g.leadership
	switch {
	case l == nil:
		return g.getFollowerRefusal(), true
	case !l.isServing():
		return refuseTransiently(errcode.TableIsReadOnly, "the new leader's epoch is not committed yet"), true
	case g.getReachable().Len() < quorumSize || isWrite && g.getActive().Len() < quorumSize:
		return refuseTransiently(errcode.TooFewLiveReplicas, "only one replica is available, waiting for %s",
			g.formatNames(manifest.AllReplicas&^g.getActive())), true
	case !isWrite:
		return Reply{}, false
	case l.handover != nil:
		return refuseTransiently(errcode.TableIsReadOnly, "the leader is changing: %s", l.handover.reason), true
	case g.isRegistryUnreachable():
		return refuse(errcode.TableIsReadOnly, "the coordination service is unavailable: %s", g.registry.lastError), true
	case len(l.proposals.waiters) >= maxWaiters:
		return refuse(errcode.TooManySimultaneousQueries, "%d requests are waiting for the log", maxWaiters), true
	}
	return Reply{}, false
}

func (g *Group) getFollowerRefusal() Reply {
	e := &g.election
	switch {
	case g.hint.process != 0 && g.hint.isLeader:
		redirect := refuseTransiently(errcode.TableIsReadOnly, "the leader, %s, did not answer", g.config.Names[g.hint.replica])
		redirect.Leader = g.config.Names[g.hint.replica]
		return redirect
	case e.blockingReason == "":
		return refuseTransiently(errcode.TableIsReadOnly, "a leader is being elected")
	case e.waitingFor == 0:
		return refuse(errcode.TableIsReadOnly, "%s", e.blockingReason)
	case g.getReachable().Len() < quorumSize:
		return refuse(errcode.TooFewLiveReplicas, "%s; waiting for %s", e.blockingReason, g.formatNames(e.waitingFor))
	default:
		refusal := refuse(errcode.TableIsReadOnly, "%s%s%s", e.blockingReason, waitingForSeparator, g.formatNames(e.waitingFor))
		refusal.LacksOnlyReplica = e.lacksOnlyReplica
		return refusal
	}
}

func (g *Group) formatNames(replicas manifest.ReplicaSet) string {
	return strings.Join(ListNames(g.config.Names, replicas), " or ")
}

// ListNames returns the names of replicas.
func ListNames(names [replicaCount]string, replicas manifest.ReplicaSet) []string {
	var listed []string
	for replica, name := range names {
		if replicas.Has(replica) {
			listed = append(listed, name)
		}
	}
	return listed
}
