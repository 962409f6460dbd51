# TEST-790: one query of an exchange test had too few states

**Found by** a run of all tests on a starved machine. `TestExchangeMatchesCoordinator` read no bucket for `GROUP BY user LIMIT 1234`. Its result was right.

**Cause.** A replica offers its states above 1,125,000 bytes there. Those of this query have 0.96 MB. The rest of the usual 3.6 MB is the hash tables of the workers,
which are empty if the last block of each has just moved its groups to the partitions. In 300 runs on four cores, dozens of the 900 replicas stayed below the limit.
The test fails if all three of one run do. The product is right: such states fit the coordinator.

**Fix.** The query groups by `url`. The assertions are unchanged. In ten runs, the least offer of any query of the test was then 2.5 MB, and 4.7 MB for this one.
