# HANG-42: disks that need over 4 s for a journal sync elect no leader (open)

**Found by** the simulator, during the attempt at [HANG-39](HANG-39.md). It was not run on real processes.

**Cause.** A campaign syncs the promise of the candidate and then that of a voter, within a timeout that doubles up to 8 s.

**Failed attempt.** With a limit of 32 s, epochs started on disks that run one sync at a time, but in 5 of 6 runs with syncs of 4 s or 4.5 s no replica accepted writes within 4 minutes. The cause of that was not found.
A longer timeout would also exceed `campaignBackoffDuration`, which keeps a stalled candidate from starving the others.

**Test.** `TestExpectedFailureSlowDisksElectNoLeader`.
