# HANG-27: a coordinator's late first start does not complete a quorum (open)

**Found by** an independent test of the fix of [CRASH-09](CRASH-09.md). Two of three coordinators found an ensemble and take a write. One stops before the third
has joined. Two then run, but have no quorum after 30 s. 9e569eb had one in 0.2 s.

**Cause.** After any write, `allowsFounding` forbids the founding ID. The member must join by `replaceMember`, which needs a quorum without it.

**Considered, by reading only.** The founding ID could be allowed whenever the peers that answer list the member as never started. That is unsafe in two cases:

- A member votes before its client URLs are published, and a lagging peer can lack that entry. After the loss of its disk, the member could vote twice in a term,
  or elect a peer that lacks committed writes.
- A restored snapshot has such a list too, and its keys are in no log entry. The member would serve other data than its peers.

The product is therefore unchanged.

**A fix needs** durable evidence that an ID has never voted, such as a record on a majority before its first vote, read from enough peers to intersect that majority.
It also needs a marker that distinguishes a restored ensemble from a founded one.

**Remedy.** Start the stopped member, and the third joins. If its disk is lost, follow [Ensemble lost](../docs/runbook.md#ensemble-lost).

**Test.** `TestExpectedFailureLateCoordinatorDoesNotCompleteQuorum` requires the wait, and then the recovery once the stopped member starts.
