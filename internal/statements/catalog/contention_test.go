package catalog

import (
	"slices"
	"time"
)

// starvedLatency makes a round take several times proposerTimeout.
const starvedLatency = 400 * time.Millisecond

// executeWithSlowRounds requires one statement on each of nodes to succeed, and a third of the ballots to commit an entry.
// The timeout is on the virtual clock. One entry takes 4 s without contention.
func (s script) executeWithSlowRounds(kind statementKind, timeout time.Duration, nodes []*simulatedNode) {
	countBallotsAndEntries := func() (ballotCount, entryCount uint64) {
		for _, n := range s.nodes {
			ballotCount = max(ballotCount, n.process.catalog.acceptor.Load().Record.Promised.Counter)
			entryCount = max(entryCount, n.process.catalog.current.Load().history.GetHead().Index)
		}
		return ballotCount, entryCount
	}
	firstBallot, firstEntry := countBallotsAndEntries()
	s.extraLatency = starvedLatency
	for _, n := range nodes {
		n.process.startStatement(kind, firstTable, timeout).mustSucceed = true
	}
	s.advanceClock(timeout)
	s.extraLatency = 0
	if lastBallot, lastEntry := countBallotsAndEntries(); lastBallot-firstBallot > 3*(lastEntry-firstEntry) {
		s.fail("%d ballots have committed %d entries", lastBallot-firstBallot, lastEntry-firstEntry)
	}
}

// Each voter finds the undecided entry, and later offers to record the started shards.
func runSlowRoundsOfOneStatement(s script) {
	s.start()
	s.executeWithSlowRounds(createKind, 30*time.Second, s.nodes[:1])
}

func runSlowRoundsOfManyProposers(s script) {
	s.start()
	s.executeWithSlowRounds(addColumnKind, 2*time.Minute, s.nodes)
}

// Each node begins its statement while the earlier ones still wait.
func runStatementsCommitInOrder(s script) {
	s.start()
	s.extraLatency = starvedLatency / 4
	var statements []*statement
	for _, n := range slices.Backward(s.nodes) {
		started := n.process.startStatement(addColumnKind, firstTable, time.Minute)
		started.mustSucceed, statements = true, append(statements, started)
		s.advanceClock(starvedLatency / 2)
	}
	s.advanceClock(time.Minute)
	s.extraLatency = 0
	var indexes []uint64
	for _, started := range statements {
		for _, entry := range s.findEntries(started) {
			indexes = append(indexes, entry.Head.Index)
		}
	}
	if len(indexes) != len(statements) || !slices.IsSorted(indexes) {
		s.fail("%d statements have the indexes %v, expected them in ascending order", len(statements), indexes)
	}
}

// The first statement repeats its attempts until its timeout, and must not keep the front of the queue meanwhile.
func runFirstInQueueLacksRegistry(s script) {
	first, second, _ := s.start()
	first.lacksEtcdUntil = time.Now().Add(outageTime)
	first.process.startStatement(addColumnKind, firstTable, outageTime)
	s.advanceClock(100 * time.Millisecond)
	later := second.process.startStatement(addColumnKind, firstTable, outageTime)
	if s.advanceClock(unavailableTimeout / 2); !later.hasSucceeded() {
		s.fail("%s has not succeeded within %s: %v", later.text, unavailableTimeout/2, later.err)
	}
}

// The others wait only for a proposer that answers.
func runProposerIsFrozen(s script) {
	author, other, _ := s.start()
	s.afterProposal = func(*simulatedNode) {
		s.delayRequest = func(source, target *simulatedNode, _ any) time.Duration {
			if source == author || target == author {
				return maximumLatency
			}
			return 0
		}
	}
	author.process.startStatement(addColumnKind, firstTable, statementTime)
	s.advanceClock(100 * time.Millisecond)
	expectedIndex := author.process.catalog.current.Load().history.GetHead().Index + 1
	other.process.startConfirmation()
	s.advanceClock(statementTime * 3 / 4)
	if index := other.process.catalog.current.Load().history.GetHead().Index; index != expectedIndex {
		s.fail("%s has %d entries, expected %d", other.Name, index, expectedIndex)
	}
}
