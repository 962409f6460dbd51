package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// These times affect only how soon a group has a leader.
const (
	// rankDelay separates the campaigns of the reachable replicas, in order of preference.
	rankDelay = 150 * time.Millisecond
	// leaderTimeout covers a leader whose node sends heartbeats but whose group sends no appends.
	leaderTimeout = 3 * time.Second
	// voteTimeout is how long a candidate waits for the replicas that it can reach, and how long a vote
	// keeps a replica from campaigning. The wait doubles each time that it passes, until there is a leader:
	// the fetches of a rebuild can queue on a link for longer.
	voteTimeout      = 300 * time.Millisecond
	maxVoteDoublings = 3
	// After a pre-vote has timed out, the next one repeats its request only after voteRequestDelayPerGroup times the number of groups.
	// Thousands of groups that repeat theirs in each tick delay every vote beyond its timeout (journal/bugs/HANG-775.md).
	voteRequestDelayPerGroup = 500 * time.Microsecond
	// prepareTimeout is how long a candidate waits for its own promise and then the voters'. Each needs a journal sync, so
	// it doubles with every campaign that ends for it, up to maxPrepareDoublings times.
	// The time that the disks of any quorum are known to need is added.
	prepareTimeout      = 2 * time.Second
	maxPrepareDoublings = 2
	// thirdAnswerTimeout is how long a candidate waits for a third vote or promise that it does not need.
	thirdAnswerTimeout = 50 * time.Millisecond
	// fileNameTimeout is the time that a Promise may take for each file that it lists. It allows for about 0.5 Mbit/s.
	fileNameTimeout = time.Millisecond
	// thirdReportTimeout is how long after its start a process waits for a third report.
	thirdReportTimeout = time.Second
	retryDelay         = 50 * time.Millisecond
	// blockedRetryDelay paces the attempts of a group that waits for a replica or an operator.
	blockedRetryDelay = 2 * time.Second
	// campaignOutageTimeout ends a campaign that cannot reach the registry.
	campaignOutageTimeout = 2 * time.Second
	// campaignBackoffDuration is how long a replica backs off after its own disk or its access to the registry has
	// ended a campaign. It outlasts the longest such campaign of another replica.
	campaignBackoffDuration = 15 * time.Second
)

type electionState struct {
	notBefore           time.Duration
	thirdReportDeadline time.Duration
	round               uint64
	voteDoublings       int
	prepareDoublings    int
	command             *RestoreCommand
	isRestoreRequested  bool
	lastCommandIDs      []uint64 // They stay with the request after the withdrawal of command.
	commandEndedAt      time.Duration
	registryIntactAt    time.Duration // See Vote.VerificationAge. 0 if there is no such read.
	isDraining          bool
	resignedEpoch       manifest.Epoch // A late Append of this epoch names no leader.
	// replacedLeader holds a leader that has named another successor, until the next leader. It can be too slow to vote in time.
	replacedLeader manifest.ReplicaSet
	// abstainsUntil keeps a slow leader from winning the election that it has caused, unless a candidate yields to it.
	abstainsUntil time.Duration
	// Before backoffUntil, a refused pre-vote is repeated after blockedRetryDelay. Each one postpones the campaign of the
	// replica that grants it, so two replicas that cannot win would otherwise alternate and starve the third.
	backoffUntil time.Duration
	// refusedUntil holds, by replica, the time until which the refusal of its last pre-vote can delay its next one.
	refusedUntil [replicaCount]time.Duration
	// The file list that was promised in listedEpoch can be in transit until listDeadline, and is not repeated meanwhile.
	listedEpoch  manifest.Epoch
	listDeadline time.Duration
	// blockingReason and waitingFor say why the last campaign could not succeed.
	blockingReason   string
	waitingFor       manifest.ReplicaSet
	lacksOnlyReplica bool          // See Decision. It is valid while waitingFor is not 0.
	blockedUntil     time.Duration // The end of the random delay after that campaign, or 0.
}

type phase uint8

const (
	voting phase = iota
	reading
	awaitingLeader // The read was slow, so the leader gets time to reach the registry too.
	rereading
	claiming
	preparing
	publishing
)

// candidacy is one attempt at an epoch change.
type candidacy struct {
	phase             phase
	round             uint64
	startedAt         time.Duration
	deadline          time.Duration // Of the phases voting, awaitingLeader and preparing.
	nextVoteRequestAt time.Duration
	nextPrepareAt     time.Duration
	claimedAt         time.Duration
	promiseDuration   time.Duration // From claimedAt until the last promise that was awaited.
	command           *RestoreCommand
	requests          requestOrder
	votes             [replicaCount]*Report
	reports           [replicaCount]*Report
	files             [replicaCount][]inventory.File
	needsFiles        bool
	image             *registry.Image
	epoch             manifest.Epoch // 0 before the claim.
	guard             registry.Guard
	transactionCount  int
	headStamp         registry.Stamp // Of the first head that the candidate writes.
}

// SetRestoreCommand makes command pending. A nil command withdraws the flags of the pending one. The request
// itself gives up nothing, and stays until the group has a leader, however late the awaited replica returns.
func (g *Group) SetRestoreCommand(command *RestoreCommand) {
	if g.election.command = command; command == nil {
		g.election.commandEndedAt = g.clock.Elapsed
	}
	if command != nil {
		g.election.lastCommandIDs = command.IDs
	}
	if command != nil && g.leadership == nil {
		g.election.isRestoreRequested = true
		g.election.blockingReason, g.election.waitingFor, g.election.notBefore = "", 0, 0
		if c := g.candidacy; c != nil {
			c.mergeCommand(command)
			c.requests.requestedAt = g.clock.Elapsed
		}
		g.tickElection()
	}
}

func (e *electionState) getCommand() *RestoreCommand {
	if e.command == nil && e.isRestoreRequested {
		return &RestoreCommand{IDs: e.lastCommandIDs}
	}
	return e.command
}

func (c *candidacy) mergeCommand(command *RestoreCommand) {
	if command == nil {
		return
	}
	merged := *command
	if c.command != nil {
		merged.AssumeLost |= c.command.AssumeLost
		merged.KeptHistory |= c.command.KeptHistory
		merged.FromParts = merged.FromParts || c.command.FromParts
		merged.VoidMissing = merged.VoidMissing || c.command.VoidMissing
		merged.AdoptRegistry = merged.AdoptRegistry || c.command.AdoptRegistry
		merged.IDs = slices.Concat(merged.IDs, c.command.IDs)
		slices.Sort(merged.IDs)
		merged.IDs = slices.Compact(merged.IDs)
	}
	c.command = &merged
}

func (g *Group) getRank(replica int) int {
	return (replica - g.config.PreferredLeader + replicaCount) % replicaCount
}

// getCampaignDelay lets the reachable replicas of better rank, except former, campaign first.
func (g *Group) getCampaignDelay(former int) (delay time.Duration) {
	for replica, process := range g.peers {
		if process != 0 && replica != former && g.getRank(replica) < g.getRank(g.config.Replica) {
			delay += rankDelay
		}
	}
	return delay
}

// acceptLeader treats the sender of message as the leader, or as a candidate that is about to lead.
func (g *Group) acceptLeader(message Message, isLeader, isRegistryUnreachable bool) {
	g.hint = leaderHint{
		process: message.Process, replica: message.From, expiresAt: g.clock.Elapsed + leaderTimeout,
		isLeader: isLeader, isRegistryUnreachable: isRegistryUnreachable,
	}
	if isLeader {
		g.election.voteDoublings, g.election.isRestoreRequested = 0, false
		g.election.replacedLeader, g.election.abstainsUntil = 0, 0
	}
	if !isRegistryUnreachable {
		g.election.blockingReason, g.election.waitingFor = "", 0
		if g.candidacy != nil && g.candidacy.epoch == 0 {
			g.abandonCandidacy(retryDelay)
		}
	}
}

func (g *Group) forgetLeader() {
	g.hint.process = 0
	g.election.notBefore = g.clock.Elapsed + g.getCampaignDelay(g.hint.replica)
	if g.election.blockingReason != "" { // With a slow registry, the hint of each blocked campaign expires before its end.
		g.election.notBefore = max(g.election.notBefore, g.election.blockedUntil)
	}
}

func (g *Group) hasWorkingLeader() bool { return g.hint.process != 0 && !g.hint.isRegistryUnreachable }

func (g *Group) handlePeerChange() {
	g.election.blockedUntil = 0
	if g.hint.process != 0 && g.peers[g.hint.replica] != g.hint.process {
		g.forgetLeader()
	} else if g.election.blockingReason != "" {
		g.election.notBefore = min(g.election.notBefore, g.clock.Elapsed+g.getCampaignDelay(-1))
	}
}

func (g *Group) handleResign(from int, resign *Resign) {
	if resign.Epoch != 0 {
		g.election.resignedEpoch = resign.Epoch
		if resign.Successor >= 0 && resign.Successor != from {
			g.election.replacedLeader = manifest.ReplicaSet(0).With(from)
		}
	}
	if g.hint.process != 0 && g.hint.replica == from {
		g.hint.process = 0
		g.election.notBefore = max(g.election.notBefore, g.clock.Elapsed+rankDelay+g.getCampaignDelay(from))
		g.recallRefusedCandidate(resign.Successor)
	}
	if resign.Successor == g.config.Replica && g.leadership == nil {
		g.election.notBefore, g.election.abstainsUntil = 0, 0
		g.tickElection()
	}
}

// recallRefusedCandidate lets the third replica campaign at once, if this one has just refused it for a leader or
// candidate that has resigned. That race would otherwise cost a handover or an operator's restore a retry delay.
func (g *Group) recallRefusedCandidate(successor int) {
	e, third := &g.election, replicaCount*(replicaCount-1)/2-g.config.Replica-g.hint.replica
	if g.clock.Elapsed < e.refusedUntil[third] && (successor == third || successor < 0 && e.isRestoreRequested) {
		e.refusedUntil[third] = 0
		g.send(third, Message{Resign: &Resign{Successor: third}})
	}
}

func (g *Group) tickElection() {
	now := g.clock.Elapsed
	if g.hint.process != 0 && now >= g.hint.expiresAt {
		g.forgetLeader()
	}
	c := g.candidacy
	switch {
	case c == nil:
		if !g.hasWorkingLeader() && now >= max(g.election.notBefore, g.election.abstainsUntil) && !g.election.isDraining {
			g.startPreVote()
		}
	case g.getRegistryOutage() > campaignOutageTimeout:
		g.election.blockingReason = "the coordination service is unavailable: " + g.registry.lastError
		g.election.backoffUntil = now + campaignBackoffDuration
		g.abandonCandidacy(voteTimeout)
	case c.phase == voting && now >= c.deadline:
		g.election.voteDoublings = min(g.election.voteDoublings+1, maxVoteDoublings)
		g.finishPreVote()
	case c.phase == voting:
		if now >= c.nextVoteRequestAt {
			g.requestVotes(false) // A node drops the request until it has started its replica of a new table.
		}
	case c.phase == awaitingLeader && now >= c.deadline:
		c.phase = rereading
		g.readForCandidate(0)
	case c.phase == preparing && now >= c.deadline:
		g.finishPrepare()
	case c.phase == preparing && c.reports[g.config.Replica] == nil:
		g.requestVotes(true) // While this promise syncs, the voters must refuse a replica that has no link to this one.
	case c.phase >= preparing && now >= c.nextPrepareAt:
		g.sendPrepares()
	}
}

// abandonCandidacy ends the campaign. The next one starts after delay and a random part of rankDelay.
func (g *Group) abandonCandidacy(delay time.Duration) { g.yieldCandidacy(delay, -1) }

func (g *Group) yieldCandidacy(delay time.Duration, successor int) {
	g.candidacy, g.operation = nil, nil
	g.election.notBefore = g.clock.Elapsed + delay + time.Duration(g.config.Random()%uint64(rankDelay))
	g.broadcast(Message{Resign: &Resign{Successor: successor}})
}

func (g *Group) startPreVote() {
	g.election.isRestoreRequested = g.election.getCommand() != nil
	if g.getReachable().Len() < quorumSize {
		g.election.blockingReason, g.election.waitingFor = "no other replica is reachable", manifest.AllReplicas&^g.getReachable()
		g.election.lacksOnlyReplica = true
		return
	}
	g.election.round++
	c := &candidacy{round: g.election.round, startedAt: g.clock.Elapsed, command: g.election.getCommand()}
	c.deadline = c.startedAt + voteTimeout<<g.election.voteDoublings
	report := g.GetVoteReport()
	g.candidacy, c.votes[g.config.Replica] = c, &report
	c.requests.addVote(g.describeRequest(), c.startedAt, c.startedAt)
	g.requestVotes(false)
}

// requestVotes omits a replica whose vote cannot arrive, because each request would still postpone its campaign.
func (g *Group) requestVotes(includesVoters bool) {
	if g.election.voteDoublings > 0 {
		g.candidacy.nextVoteRequestAt = g.clock.Elapsed + time.Duration(g.clusterGroupCount)*voteRequestDelayPerGroup
	}
	for replica, vote := range g.candidacy.votes {
		if (vote == nil || includesVoters && replica != g.config.Replica) && g.peers[replica] != 0 {
			g.send(replica, Message{PreVote: &PreVote{Round: g.candidacy.round}})
		}
	}
}

func (g *Group) handlePreVote(message Message, preVote *PreVote) {
	hasLeader := g.hasWorkingLeader() && g.hint.replica != message.From
	if c := g.candidacy; c != nil {
		if hasLeader = c.phase != voting || g.getRank(g.config.Replica) < g.getRank(message.From); !hasLeader {
			g.abandonCandidacy(voteTimeout)
		}
	}
	if g.leadership != nil {
		hasLeader = !g.isRegistryUnreachable()
	} else if !hasLeader && (g.hint.process == 0 || g.hint.replica == message.From) {
		g.hint = leaderHint{process: message.Process, replica: message.From, expiresAt: g.clock.Elapsed + 2*voteTimeout}
	}
	if g.election.refusedUntil[message.From] = 0; hasLeader {
		g.election.refusedUntil[message.From] = g.clock.Elapsed + voteTimeout
	}
	vote := g.describeRequest()
	vote.Round, vote.HasLeader, vote.Report = preVote.Round, hasLeader, g.GetVoteReport()
	vote.IsLeaderElected = hasLeader && g.candidacy == nil && (g.leadership != nil || g.hint.isLeader)
	g.send(message.From, Message{Vote: vote})
}

func (g *Group) handleVote(from int, vote *Vote) {
	c := g.candidacy
	if c == nil || c.phase != voting || c.round != vote.Round {
		return
	}
	g.recordVoterContact(vote)
	if vote.IsLeaderElected { // This replica can lack a link to that leader.
		g.election.isRestoreRequested = false
	}
	if vote.HasLeader {
		delay := retryDelay
		if g.clock.Elapsed < g.election.backoffUntil {
			delay = blockedRetryDelay
		}
		g.abandonCandidacy(delay)
		return
	}
	c.votes[from] = &vote.Report
	c.mergeCommand(vote.Command)
	c.requests.addVote(vote, c.startedAt, g.clock.Elapsed)
	if awaited := g.getReachable() &^ getReporters(c.votes); awaited == 0 {
		g.finishPreVote()
	} else if awaited == g.election.replacedLeader && c.areVotersVerified() {
		c.deadline = min(c.deadline, g.clock.Elapsed+thirdAnswerTimeout)
	}
}

func getReporters(reports [replicaCount]*Report) (reporters manifest.ReplicaSet) {
	for replica, report := range reports {
		if report != nil {
			reporters = reporters.With(replica)
		}
	}
	return reporters
}

func getProcesses(reports [replicaCount]*Report) (processes [replicaCount]manifest.ProcessID) {
	for replica, report := range reports {
		if report != nil {
			processes[replica] = report.Process
		}
	}
	return processes
}

func (g *Group) finishPreVote() {
	c := g.candidacy
	voterCount, hasUnverified := getReporters(c.votes).Len(), false
	for _, vote := range c.votes {
		hasUnverified = hasUnverified || vote != nil && vote.State != Verified
	}
	if voterCount < quorumSize || voterCount < replicaCount && hasUnverified && g.clock.Elapsed < g.election.thirdReportDeadline {
		g.abandonCandidacy(0)
		return
	}
	g.dropObsoleteRequests()
	c.phase = reading
	g.readForCandidate(0)
}

// readForCandidate reads the registry and decides on the votes. A rollback affects every group, and the claim would
// destroy its evidence, so the lineage is revoked first.
func (g *Group) readForCandidate(revokedLineage uint64) {
	c, startedAt := g.candidacy, g.clock.Elapsed
	g.execute(&registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true, RevokedLineage: revokedLineage}, func(result registry.Result, _ bool) {
		// If etcd is slow for every node, the leader's own request is about to end too, and an election would only add load.
		if duration := g.clock.Elapsed - startedAt; duration > voteTimeout && g.hint.process != 0 && g.hint.isLeader && c.phase == reading {
			c.phase, c.deadline = awaitingLeader, g.clock.Elapsed+min(2*duration, blockedRetryDelay)
			return
		}
		c.image = registry.ReadImage(result)
		if isRolledBack(c.image, maskAbandonedJournal(c.image, c.votes)) {
			g.logEvent("revoking lineage %d: the data directories of etcd were rolled back", c.image.Head.Stamp.Lineage)
			g.readForCandidate(c.image.Head.Stamp.Lineage)
		} else if decision, mayProceed := g.decide(c.votes); mayProceed {
			c.needsFiles = decision.Source == FromParts
			g.claimEpoch(decision)
		}
	})
}

// decide evaluates reports. It ends the campaign unless this replica can adopt the history.
func (g *Group) decide(reports [replicaCount]*Report) (decision Decision, mayProceed bool) {
	c := g.candidacy
	decision = Decide(Evidence{
		IsStarted: g.IsStarted(),
		Reports:   reports, Names: g.config.Names, Image: c.image, Command: c.command,
		ManualRestore: g.config.ManualRestore, IsEtcdExternal: g.config.IsEtcdExternal,
	})
	if decision.BlockingReason != "" && decision.BlockingReason != g.election.blockingReason {
		g.logEvent("read-only: %s", decision.BlockingReason)
	}
	g.election.blockingReason, g.election.waitingFor, g.election.lacksOnlyReplica = decision.BlockingReason, decision.WaitingFor, decision.LacksOnlyReplica
	if decision.BlockingReason != "" {
		g.abandonBlockedCandidacy()
		return decision, false
	}
	isBehind := reports[g.config.Replica].Last != reports[decision.Replica].Last
	if isBehind && !(decision.Source == FromRegistry && g.connectsToRegistry(c.image)) {
		g.yieldCandidacy(blockedRetryDelay/2, decision.Replica)
		return decision, false
	}
	return decision, true
}

// abandonBlockedCandidacy paces a group that waits for a replica or an operator. A command or a change of the peers ends the delay.
func (g *Group) abandonBlockedCandidacy() {
	delay := blockedRetryDelay
	if g.election.blockedUntil = 0; g.candidacy.command == nil && g.config.MaxBlockedJitter > 0 {
		delay += time.Duration(g.config.Random() % uint64(g.config.MaxBlockedJitter))
		g.election.blockedUntil = g.clock.Elapsed + delay
	}
	g.abandonCandidacy(delay)
}

// claimEpoch fences the previous leader and picks one winner among concurrent candidates. The guard
// includes the head, so the image stays valid for as long as the claim does.
func (g *Group) claimEpoch(decision Decision) {
	c := g.candidacy
	c.phase, c.epoch = claiming, g.chooseEpoch(decision)
	c.guard = c.image.Guard
	g.executeForCandidate(&registry.Transaction{Puts: registry.PlanClaim(c.image, c.epoch)}, func(result registry.Result) {
		c.headStamp, c.claimedAt = registry.GetFirstStamp(c.image, result.Revision), g.clock.Elapsed
		c.phase, c.deadline = preparing, g.clock.Elapsed+prepareTimeout<<g.election.prepareDoublings
		c.deadline += 4 * getQuorumSyncDuration(c.votes) // Each of the two syncs can wait for a running one.
		for _, vote := range c.votes {
			if vote != nil && c.needsFiles {
				c.deadline += time.Duration(vote.FileCount) * fileNameTimeout
			}
		}
		g.hint.process = 0
		g.prepare(c.epoch, c.needsFiles, func(promise *Promise) { g.handlePromise(g.config.Replica, promise) })
		c.nextPrepareAt = c.deadline // The other replicas are asked once this promise is durable.
	})
}

func (g *Group) executeForCandidate(transaction *registry.Transaction, resume func(registry.Result)) {
	c := g.candidacy
	transaction.Purpose, transaction.Guard = registry.PurposeRestore, c.guard
	c.transactionCount++
	g.execute(transaction, func(result registry.Result, _ bool) {
		if !result.Succeeded {
			g.abandonCandidacy(retryDelay)
			return
		}
		c.guard = transaction.GetResultingGuard()
		resume(result)
	})
}

func (g *Group) sendPrepares() {
	c := g.candidacy
	c.nextPrepareAt = g.clock.Elapsed + voteTimeout
	g.broadcast(Message{Prepare: &Prepare{Epoch: c.epoch, Processes: getProcesses(c.votes), NeedsFiles: c.needsFiles && c.phase == preparing}})
}

func (g *Group) handlePrepare(message Message, prepare *Prepare) {
	if prepare.Epoch < g.state.Promised || g.following != nil && g.following.start.Epoch >= prepare.Epoch {
		return
	}
	isListInTransit := prepare.Epoch == g.election.listedEpoch && g.clock.Elapsed < g.election.listDeadline
	if prepare.Processes[g.config.Replica] == g.config.Process && !isListInTransit {
		g.prepare(prepare.Epoch, prepare.NeedsFiles, func(promise *Promise) { g.send(message.From, Message{Promise: promise}) })
	}
	if g.leadership == nil {
		g.acceptLeader(message, false, false)
	}
}

// prepare promises epoch, and delivers the report once the promise and the reported entries are durable.
func (g *Group) prepare(epoch manifest.Epoch, needsFiles bool, deliver func(*Promise)) {
	g.promise(epoch)
	promise := &Promise{Epoch: epoch, Report: g.completeReport(g.GetVoteReport())}
	if needsFiles {
		promise.Files = g.inventory.ListFiles()
		g.election.listedEpoch, g.election.listDeadline = epoch, g.clock.Elapsed+time.Duration(len(promise.Files))*fileNameTimeout
	}
	// A recovering replica is no evidence, and the epoch admits only this process, whose first acknowledgement follows a
	// sync of the promise. The group therefore need not wait for its disk, unless it is the candidate or supplies the history.
	if g.isDurablyRecovering() && (g.candidacy == nil || g.candidacy.epoch != epoch) && !needsFiles {
		g.runAfterSync(func() {})
		deliver(promise)
		return
	}
	g.runAfterSync(func() { deliver(promise) })
}

func (g *Group) handlePromise(from int, promise *Promise) {
	c := g.candidacy
	if c == nil || c.phase != preparing || c.epoch != promise.Epoch || c.reports[from] != nil {
		return
	}
	c.reports[from], c.files[from] = &promise.Report, promise.Files
	if from == g.config.Replica {
		// After a timeout, this promise can have waited for a sync of the previous campaign. The voters still get prepareTimeout.
		if g.election.prepareDoublings > 0 {
			c.deadline = max(c.deadline, g.clock.Elapsed+prepareTimeout)
		}
		g.sendPrepares()
	}
	if getReporters(c.votes)&g.getReachable()&^getReporters(c.reports) == 0 {
		g.finishPrepare()
	} else if c.hasSufficientPromises() {
		c.deadline = min(c.deadline, g.clock.Elapsed+thirdAnswerTimeout)
	}
}

// hasSufficientPromises reports whether a third promise could neither change the history nor admit a disk.
func (c *candidacy) hasSufficientPromises() bool {
	return getReporters(c.reports).Len() >= quorumSize && c.image.Problem == nil && c.image.IsUntouched && c.areVotersVerified()
}

func (c *candidacy) areVotersVerified() bool {
	return !slices.ContainsFunc(c.votes[:], func(vote *Report) bool { return vote != nil && vote.State != Verified })
}

func (g *Group) finishPrepare() {
	c := g.candidacy
	if c.reports[g.config.Replica] == nil {
		g.election.backoffUntil = g.clock.Elapsed + campaignBackoffDuration
		g.abandonCandidacy(blockedRetryDelay) // The disk is slow or stalled, so the other replicas campaign first.
	} else if decision, mayProceed := g.decide(c.reports); mayProceed && decision.Source == FromParts && !c.needsFiles {
		g.abandonCandidacy(0) // The promises lack the file lists.
	} else if mayProceed {
		c.phase, g.election.voteDoublings, g.election.prepareDoublings = publishing, 0, 0
		c.promiseDuration, g.election.replacedLeader = g.clock.Elapsed-c.claimedAt, 0
		g.publish(decision)
		return
	}
	if g.clock.Elapsed >= c.deadline {
		g.election.prepareDoublings = min(g.election.prepareDoublings+1, maxPrepareDoublings)
	}
}
