# A late append undid a handover

**Found by** the scenario `leader-cannot-install-catalog`, in 8 of 100 seeds, after an unrelated change had shifted its random numbers. The impaired leader resigned, and was elected again.

**Cause.** An append that arrived after the resignation made a follower name the old leader again, so it refused its vote to the successor.

**Fix.** A resignation carries its epoch, whose appends then name no leader. Delaying the old leader's next campaign by 600 ms was tried first, and the same 8 seeds failed.

**Test.** `TestLateAppendOfResignedEpochNamesNoLeader`. All 100 seeds pass.
