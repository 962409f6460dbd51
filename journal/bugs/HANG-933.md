# HANG-933: after a wipe, a node could not confirm the catalog until the next DDL

**Found by** the simulator, with seed 8300803230, in one of 200,250 new schedules. A scenario then showed it in the product's own catalog. It fails at 2a0647d9 too.

**How it showed.** All nodes were up, and one kept reporting that the catalog was unavailable.

**Cause.** Only that node had voted for an entry. After a wipe, a round wrote an empty vote with a higher ballot to the witness, and reached no voter.
A confirmation with verified voters does not read the witness, so it saw the entry as undecided. The round that should decide it does read the witness, and found nothing to do.

**Fix.** That round is now a barrier, which gives the voters an empty vote if there is no entry.

**Rejected.** To read the witness in the next attempt would also end the loop, but each confirmation would first wait for the undecided entry again.

**Wrong guess:** that the simulator's own statements were aborting each other.

**Tests.** The scenario `vote-is-superseded-only-in-witness`, and `TestScheduleWithSupersededVoteConverges`.
