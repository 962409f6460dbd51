# HANG-42: disks that need over 4 s for a journal sync elect no leader

**Found by** the simulator, during the attempt at [HANG-39](HANG-39.md). It was not run on real processes.

**Cause.** A campaign syncs the promise of the candidate and then that of a voter, within a timeout that doubles up to 8 s.

**Failed attempt.** With a limit of 32 s, epochs started on disks that run one sync at a time, but in 5 of 6 runs with syncs of 4 s or 4.5 s no replica accepted writes within 4 minutes. The cause of that was not found.
A longer timeout would also exceed `campaignBackoffDuration`, which keeps a stalled candidate from starving the others.

**Fix.** There were three causes.

| Cause | Change |
| --- | --- |
| The timeout of the promises | Each vote has the replica's usual sync, which is the shorter of its last two. The timeout grows by four times the second shortest of those. One stalled or slow disk therefore lengthens nothing, and the backoff keeps its effect. |
| The one that was not found: the new leader resigned after 5 s, before its first entry had synced. | That timeout grows by twice the time that the promises took. |
| Two candidates without a link fenced each other for ever. The voter between them forgot one candidate after 0.6 s, while that one synced its own promise. | A candidate repeats its pre-vote during that sync. |

**Limit.** Disks that become slow at the moment of the election need a few failed campaigns to be measured. The allowance ends at syncs of 15 s, because an insert times out after 20 s.

**Tests.** The scenarios `slow-disks-elect-leader` and `slow-disks-with-one-link`, on simulated disks that run one sync at a time, and the profile `slow nodes`.
