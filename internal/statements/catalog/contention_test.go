package catalog

import "time"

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
