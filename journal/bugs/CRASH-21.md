# CRASH-21: a candidate that counted as empty cut its applied entries

**Found by** the simulator, with seeds 950103779 and 950118701. A replica panicked as it became the leader: `apply entry ... to a manifest at ...`, or a slice bound in `cutLog`.

**Cause.** A journal counts as empty if it is ahead of two `verified` replicas with another forced epoch ([WRONG-30](WRONG-30.md)). That replica could still campaign.
If the registry was rolled back to a prefix of its journal, it took the registry for current, found that its journal connected to it, and appended the epoch start below its applied index.

In both seeds the two others were `verified` only because the group had not started, and the masked journal had the forced epoch.

**Fix.** A journal connects to the registry only if it has applied nothing beyond it. Otherwise the candidate hands the campaign to the newest other replica.
No journal is masked if all others are empty, so that replica exists.

**Cost.** None.

**Tests.** The mutations `candidate-cuts-no-applied-entry` and `only-journal-is-not-masked`, with their scenarios, and both seeds in `TestRegressionSchedules`.
