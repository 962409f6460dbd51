# HANG-39: a slow leader without a link to one follower does not hand over (open)

**Found by** an independent test of the fix of [HANG-33](HANG-33.md). With 4 s for each fsync of the leader, inserts took 16 s throughout a run of 70 s. `status` named neither the disk nor the link.

**Cause.** A journal sync is an impairment only from its fifth second to its end, and a handover needs 5 s of uninterrupted impairment. Each sync of under 10 s therefore resets `leastImpairedAt`.

**State.** No fix was attempted. Judging the leader by its recent impairment would change the rule for handovers, and needs tests with disks that are slow in turn.

**Test.** `TestExpectedFailureSlowLeaderWithOneLinkStays`.
