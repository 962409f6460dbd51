# LEAD-16: the history check missed a broken build

**Found by** [the check's own trial](../history-check.md#does-it-notice): a build in which two reports always suffice for a restore caused no violation.

**Method.** The same change on 46cb31c, on real processes, with `-disasters "holder assumed lost"` and the seeds 1 to 3. Each seed ran with a wait of 4 s for an insert that must fail, and with the earlier 2 s.

**Result.** All six runs reported violations. With two old disks, an insert succeeded and acknowledged rows were missing. Beside an empty disk, only the comparison with the dry run failed.

**Explanation.** The guess that 2 s were too short was wrong: no insert succeeded in 15 s either. The broken build does restore the registry, but the empty replica acknowledges nothing,
so no epoch commits and clients see a shard that waits. Only the dry run, which the check now compares, shows the wrong decision.

**Not verified.** The two [runs at 999 nodes that are not valid](../999-nodes.md#runs-that-are-not-valid) needed several machines, and their records are gone.
