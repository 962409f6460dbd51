# CRASH-09: a replaced coordinator crashed at every start, or exited

**Found by** independent tests of the operator's procedures and of power faults. An empty member whose peers were silent panicked with `tocommit is out of range`
at each restart. One that had led etcd exited after 30 s, and advised erasing the ensemble.

**Cause.** No answer was taken for a new ensemble, so the member wrote a log under its founding ID. The removal of the former member had one attempt, and a proposal
that goes to a dead leader gets no response.

**Fix.** An empty member says so on its peer port, and waits. It founds an ensemble only with a majority that has no history. Otherwise it replaces its former self,
in attempts of 10 s without a limit, from a linearizable member list. It starts once every peer that answers lists the new ID. The present members, not the cluster
file, are its initial cluster, so two of five can be replaced together.

Except for [one witness](HANG-27.md), a peer with keys counts as history even if it lists the member as never started. A restored snapshot has such a list, and its Raft index equals that of a founder's log.

**Cost.** A founder that starts after the first write, while its witness is down, joins as a replacement, which needs a quorum without it and can take 5 s. A majority of empty members
still founds an ensemble while an old member is down, so "Ensemble lost" must erase all of them.

**Tests.** `TestEmptyCoordinatorStartsBeforeItsPeers`, `TestWaitingCoordinatorStopsAndFoundsWithMajority`, `TestEtcdLeaderAndFollowerAreReplacedTogether` and
`TestEmptyCoordinatorJoinsRestoredEnsemble`.
