package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// With profile.hasVoters, the simulated nodes are the voters of the catalog, so one fault hits it and a group together.
// Package consensus makes every decision. This file performs the I/O, because package catalog does that on goroutines.
// The catalog's own simulator covers those, its files, its first entry and the transfer of entries.

const (
	witnessKey        = "witness"
	voterCallTimeout  = 300 * time.Millisecond
	maxAttemptCount   = 3
	maintenanceChance = 0.03 // At each tick of a verified voter.
)

// voter is the catalog's part of a process.
type voter struct {
	acceptorID                                        uint64
	isAcceptorVerified, isContradicted, isMaintaining bool
}

func (n *node) getFullName() string {
	return n.catalog.topology.InitialShards[n.shard-1][n.replica].Name
}

// createVoters gives every disk the first entry, as in a cluster that has been stopped.
func (w *world) createVoters() {
	w.catalog.topology = &topology.Topology{InitialShards: make([][replicaCount]topology.Node, len(w.groups))}
	for _, n := range w.listNodes() {
		name := fmt.Sprint("s", n.shard, names[n.replica])
		w.catalog.topology.InitialShards[n.shard-1][n.replica] = topology.Node{Name: name, Shard: n.shard, Replica: n.replica}
		n.disk.catalog, n.disk.vote.HasCaughtUp = w.catalog.committed, true
	}
}

func (n *node) getHistory() consensus.History {
	if n.disk.catalog == nil {
		return nil
	}
	return n.disk.catalog.history
}

// updateAcceptor returns the report after update, or nil if that fails.
func (n *node) updateAcceptor(update func(consensus.Acceptor) (consensus.Acceptor, error)) *consensus.Report {
	acceptor, err := update(consensus.Acceptor{Record: n.disk.vote, ProcessID: n.acceptorID, IsVerified: n.isAcceptorVerified})
	if err != nil {
		return nil
	}
	n.disk.vote, n.isAcceptorVerified = acceptor.Record, acceptor.IsVerified
	n.disk.hasLostVotes = n.disk.hasLostVotes && !acceptor.IsVerified
	return &consensus.Report{
		Node: n.getFullName(), Shard: n.shard, Position: consensus.Position{Head: n.getHistory().GetHead()},
		Acceptor: acceptor, ShardCount: len(n.groups),
	}
}

// catalogTask is a sequence of calls by one process. It ends with the process.
type catalogTask struct {
	*node
	owner   *process
	options consensus.Options
	// minimumGeneration exceeds that of every history that the task has given up.
	minimumGeneration uint64
}

func (n *node) newCatalogTask() *catalogTask {
	return &catalogTask{node: n, owner: n.process, options: consensus.Options{IsManual: n.isManual}}
}

// gatherReports calls handle at each of targets, possibly after the timeout, and passes finish the replies in that order.
func (t *catalogTask) gatherReports(targets []*node, handle func(*node) *consensus.Report, finish func([]consensus.Report)) {
	replies, endsAfter := make([]*consensus.Report, len(targets)), time.Duration(0)
	for index, target := range targets {
		latency := t.getLatency()
		endsAfter = max(endsAfter, min(latency, voterCallTimeout))
		t.schedule(latency, func() {
			isConnected := target == t.node ||
				t.now >= max(t.catalogDownUntil, target.catalogDownUntil) && (target.group != t.group || t.isReachable(target))
			if !target.isRunning() || !isConnected {
				return
			}
			if reply := handle(target); latency <= voterCallTimeout && !t.chance(t.lossRate) {
				replies[index] = reply
			}
		})
	}
	t.enqueueEvent(t.owner, endsAfter+t.getLatency(), func() {
		var reports []consensus.Report
		for _, reply := range replies {
			if reply != nil {
				reports = append(reports, *reply)
			}
		}
		finish(reports)
	})
}

func (t *catalogTask) listReporters(reports []consensus.Report) []*node {
	return slices.DeleteFunc(t.listNodes(), func(n *node) bool {
		return !slices.ContainsFunc(reports, func(report consensus.Report) bool { return report.Node == n.getFullName() })
	})
}

// callEtcd runs handle with the stored witness, even after the process has ended.
func (t *catalogTask) callEtcd(handle func(registry.StampedValue) error, finish func(error)) {
	t.schedule(t.getLatency(), func() {
		err, stored := errTimeout, t.catalog.witness.getKey(witnessKey)
		if t.now >= t.registry.downUntil[t.replica] {
			err = handle(registry.StampedValue{Value: stored.value, Stamp: t.getStamp(stored)})
		}
		t.enqueueEvent(t.owner, t.getLatency(), func() { finish(err) })
	})
}

func (t *catalogTask) readWitness(finish func(consensus.Witness)) {
	var read registry.StampedValue
	t.callEtcd(func(stored registry.StampedValue) error {
		read = stored
		return nil
	}, func(err error) { finish(consensus.DecodeWitness(read, err)) })
}

func (t *catalogTask) replaceWitness(previous consensus.Witness, value []byte, finish func(error)) {
	t.callEtcd(func(stored registry.StampedValue) error {
		if stored.Stamp != previous.Stored.Stamp || !bytes.Equal(stored.Value, previous.Stored.Value) {
			return consensus.ErrConflict
		}
		t.writeKeys(&t.catalog.witness, []registry.KeyValue{{Key: witnessKey, Value: value}}, nil)
		return nil
	}, finish)
}

// observe collects the reports, installs what they have committed, and then reads the witness. A confirmation does
// without the witness if it can.
func (t *catalogTask) observe(isConfirmation bool, finish func(consensus.Observation)) {
	t.gatherReports(t.listNodes(), func(target *node) *consensus.Report {
		return target.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) { return acceptor, nil })
	}, func(reports []consensus.Report) {
		o := t.classifyReports(reports)
		if isConfirmation && !t.isContradicted && o.History.GetVoters().HasVerifiedReadQuorum(o.Reports) {
			finish(o)
			return
		}
		t.readWitness(func(witness consensus.Witness) {
			o.Witness = witness
			if entry := o.FindCommittedEntry(); entry != nil && t.installHead(entry.Head) {
				t.observe(isConfirmation, finish)
				return
			}
			if state := consensus.Decide(o).Witness; state != consensus.WitnessUnavailable {
				t.isContradicted = state == consensus.WitnessAhead || state == consensus.WitnessDiverged
			}
			finish(o)
		})
	})
}

func compareHeads(a, b consensus.Head) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Index, b.Index))
}

func (t *catalogTask) classifyReports(reports []consensus.Report) consensus.Observation {
	o := consensus.Observation{Topology: t.catalog.topology, Observer: t.getFullName(), Options: t.options}
	compareNewestFirst := func(a, b consensus.Report) int { return compareHeads(b.Position.Head, a.Position.Head) }
	for _, report := range slices.SortedStableFunc(slices.Values(reports), compareNewestFirst) {
		t.installHead(report.Position.Head)
	}
	o.History = t.getHistory()
	for _, report := range reports {
		if o.History.Contains(report.Position.Head) {
			o.Reports = append(o.Reports, report)
		} else {
			o.Diverged = append(o.Diverged, report)
		}
	}
	return o
}

// installHead reports whether the copy has the committed entry at head afterwards.
func (n *node) installHead(head consensus.Head) bool {
	if !n.getHistory().Contains(head) {
		n.installCatalog(n.catalog.versions[head])
	}
	return n.getHistory().Contains(head)
}

// runRound commits the undecided entry, or else proposal, which can be nil.
func (t *catalogTask) runRound(o consensus.Observation, proposal *consensus.Entry, finish func()) {
	round, err := consensus.PlanRound(o, consensus.Ballot{}, proposal)
	switch {
	case round == nil || err != nil:
		finish()
	case round.Witness != nil && o.Witness.IsAbsent():
		t.replaceWitness(o.Witness, consensus.EncodePlaceholder(t.random.Uint64()), func(err error) {
			t.readWitness(func(witness consensus.Witness) {
				o.Witness = witness
				if err != nil || witness.IsAbsent() {
					finish()
					return
				}
				t.collectPromises(o, proposal, finish)
			})
		})
	default:
		t.collectPromises(o, proposal, finish)
	}
}

func (t *catalogTask) collectPromises(o consensus.Observation, proposal *consensus.Entry, finish func()) {
	ballot := o.GetNextBallot(t.random.Uint64())
	t.gatherReports(t.listReporters(o.Reports), func(target *node) *consensus.Report {
		reported := o.FindReport(target.getFullName()).Acceptor
		return target.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) {
			return acceptor.Prepare(consensus.PrepareRequest{Ballot: ballot, ProcessID: reported.ProcessID, Promised: reported.Record.Promised})
		})
	}, func(promises []consensus.Report) {
		promised := o
		promised.Reports = promises
		switch round, err := consensus.PlanRound(promised, ballot, proposal); {
		case round == nil || err != nil:
			finish()
		case round.Witness == nil:
			t.collectVotes(promised, ballot, round, finish)
		default:
			t.replaceWitness(o.Witness, round.Witness, func(err error) {
				if err != nil {
					finish()
					return
				}
				t.collectVotes(promised, ballot, round, finish)
			})
		}
	})
}

func (t *catalogTask) collectVotes(o consensus.Observation, ballot consensus.Ballot, round *consensus.Round, finish func()) {
	t.gatherReports(t.listReporters(o.Reports), func(target *node) (report *consensus.Report) {
		request := consensus.AcceptRequest{
			Ballot: ballot, ProcessID: o.FindReport(target.getFullName()).Acceptor.ProcessID, Vote: round.Vote, IsVerifying: round.IsVerifying,
		}
		target.deliver(target.process, func() {
			if target.installHead(round.Vote.Base) {
				report = target.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) { return acceptor.Accept(request) })
			}
		})
		return report
	}, func(votes []consensus.Report) {
		if round.Entry != nil && round.CheckQuorum(votes) == nil {
			t.installHead(round.Entry.Head)
		}
		finish()
	})
}

// confirm passes finish a nil error once the copy has every entry that was committed before the call.
func (t *catalogTask) confirm(attemptCount int, finish func(hasDivergence bool, err error)) {
	t.observe(true, func(o consensus.Observation) {
		switch decision := consensus.Decide(o); {
		case decision.Err != nil || len(o.History) == 0 || attemptCount == 0:
			finish(false, errCatalogUnavailable)
		case decision.Undecided != nil:
			t.observe(false, func(o consensus.Observation) {
				o.IsBarrier = true
				t.runRound(o, nil, func() { t.confirm(attemptCount-1, finish) })
			})
		default:
			finish(o.CheckDivergence() != nil, nil)
		}
	})
}

// commit makes one attempt at the result of plan.
func (t *catalogTask) commit(plan func(*catalogVersion) *catalogVersion) {
	t.confirm(maxAttemptCount, func(hasDivergence bool, err error) {
		if err != nil {
			return
		}
		if next := plan(t.disk.catalog); next != nil && (!hasDivergence || next.version == next.parent.version) {
			var groups []*group
			if next.parent.state.ListTablesNeedingGeneration(next.changes[len(next.changes)-1]) != nil {
				groups = t.groups
			}
			checkLoggedGeneration(next.parent, groups, func() {
				t.observe(false, func(o consensus.Observation) { t.runRound(o, t.createProposal(next, 0, nil), func() {}) })
			})
		}
	})
}

// checkLoggedGeneration calls proceed if each of groups confirms that it has logged the generation of v.
func checkLoggedGeneration(v *catalogVersion, groups []*group, proceed func()) {
	if len(groups) == 0 {
		proceed()
		return
	}
	groups[0].callLeader(&replication.Request{Read: &replication.Read{IsVersionOnly: true}}, func(_ *node, reply replication.Reply) {
		if reply.Outcome == replication.Done && v.tables[0].FenceVersion <= reply.Version && reply.Version <= v.version {
			checkLoggedGeneration(v, groups[1:], proceed)
		}
	})
}

// createProposal returns the entry of next. It keeps the voters of its parent unless voters is set.
func (w *world) createProposal(next *catalogVersion, forcedCount uint64, voters consensus.Voters) *consensus.Entry {
	history := next.parent.history
	if voters == nil {
		voters = history.GetVoters()
	}
	entry := consensus.EncodeEntry(consensus.Entry{
		Parent: history.GetHead(), ID: w.random.Uint64(), Generation: history.GetHead().Generation + forcedCount, Voters: voters,
	})
	next.history, w.catalog.versions[entry.Head] = append(slices.Clip(history), entry), next
	return entry
}

// maintain decides an undecided entry, repairs the witness, verifies this process, or restores the default voters.
func (t *catalogTask) maintain(finish func()) {
	t.observe(false, func(o consensus.Observation) {
		var proposal *consensus.Entry
		if voters := o.PlanVoters(); voters != nil && len(o.History) > 0 && o.CheckWritable() == nil {
			proposal = t.createProposal(t.catalog.versions[o.History.GetHead()].applyChange(&ddl.Change{Summary: "new voters"}), 0, voters)
		}
		t.runRound(o, proposal, finish)
	})
}

// abandonDDL is `restore --abandon-ddl`.
func (t *catalogTask) abandonDDL(attemptCount int) {
	t.observe(false, func(o consensus.Observation) {
		decision, head := consensus.Decide(o), o.History.GetHead()
		voters := consensus.GetDefaultVoters(len(t.groups)).ListAnswering(o.Reports)
		switch {
		case attemptCount == 0 || o.Witness.Err != nil:
		case o.Diverged != nil:
			t.endDivergence(o, func() { t.abandonDDL(attemptCount - 1) })
		case head.Index == 0 || voters == nil:
		case errors.Is(decision.Err, consensus.ErrNoEvidence) || decision.Witness == consensus.WitnessDiverged ||
			decision.Undecided != nil && o.CheckWritable() != nil || head.Generation < t.minimumGeneration:
			count := max(head.Generation+1, o.Witness.GetBase().Generation+1, t.minimumGeneration) - head.Generation
			change := &ddl.Change{Summary: "forced", FormatVersion: clusterformat.Current}
			change.ForceGeneration(count, rand.NewPCG(t.sequence, 1).Uint64()) // A draw from t.random would alter the pinned schedules.
			proposal := t.createProposal(t.catalog.versions[head].applyChange(change), count, voters)
			o.IsForced = true
			t.runRound(o, proposal, func() {
				t.options.TrustedProcesses = nil
				for _, report := range o.Reports {
					if t.getHistory().Contains(proposal.Head) {
						t.options.TrustedProcesses = append(t.options.TrustedProcesses, report.Acceptor.ProcessID)
					}
				}
				t.abandonDDL(attemptCount - 1)
			})
		default:
			t.runRound(o, nil, func() {})
		}
	})
}

// compareWithGroup forces a further generation if the node's group has logged a version above that of the confirmed catalog.
func (t *catalogTask) compareWithGroup() {
	t.submit(&replication.Request{Read: &replication.Read{IsVersionOnly: true}}, func(reply replication.Reply) {
		t.confirm(maxAttemptCount, func(_ bool, err error) {
			if reply.Outcome != replication.Done || err != nil {
				return
			}
			if count := t.disk.catalog.state.FindTableByUUID(tableUUID).CountMissingGenerations(reply.Version); count > 0 {
				t.options.IsRestore, t.minimumGeneration = true, t.getHistory().GetHead().Generation+count
				t.abandonDDL(2 * maxAttemptCount)
			}
		})
	})
}

func (t *catalogTask) endDivergence(o consensus.Observation, finish func()) {
	source := t.listReporters([]consensus.Report{{Node: o.FindPrevailingNode()}})[0]
	t.gatherReports(t.listReporters(slices.Concat(o.Reports, o.Diverged)), func(target *node) *consensus.Report {
		local, adopted := target.getHistory(), source.getHistory()
		if local.Contains(adopted.GetHead()) || adopted.Contains(local.GetHead()) {
			return nil
		}
		t.world.log("%s adopts the catalog %s in place of %s", target.getFullName(), adopted.GetHead(), local.GetHead())
		t.recordCoverage("adopted catalog")
		if generation := local.GetHead().Generation; generation >= adopted.GetHead().Generation {
			t.minimumGeneration = max(t.minimumGeneration, generation+1)
		}
		target.disk.catalog, target.disk.vote = source.disk.catalog, consensus.Record{Promised: target.disk.vote.Promised}
		target.acceptorID, target.isAcceptorVerified, target.firstConfirmed = t.random.Uint64(), false, nil
		target.deliver(target.process, target.applyCatalog)
		return nil
	}, func([]consensus.Report) { finish() })
}
