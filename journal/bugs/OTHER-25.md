# OTHER-25: `status` advised force flags, and omitted the mismatch behind them

**Found by** an independent test of the upgrade. With mixed builds and several tables, only `--all` showed the `protocol version` lines.

**Cause.** The read-only tables are critical, so they filled the list before the node's problem.

**Fix.** A mismatch is listed first. It has no cost.

**Test.** `TestEvaluateCluster/mismatch_before_its_effect`.
