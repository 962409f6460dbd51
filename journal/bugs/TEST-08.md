# TEST-08: the simulated operator did not finish two restores

**Found by** the simulator. Seeds 960005023 and 960011804 ended with "no convergence: no insert succeeds". In both the shard waited as it must,
and the simulator withheld a documented step.

## 960011804: the flag named the wrong replicas

r2 and an empty r1 journaled an epoch that assumed r3 lost. The registry was wiped before either applied it, and r3 returned on a disk that this history
had never admitted. The shard reported `empty, replaced or old disk: r3`, and waited for `--assume-lost` with r3. It must: r2 was `unverified`, so it could be an old copy
that lacks inserts which it had saved with the former disk of r3 ([LOSS-18](LOSS-18.md)).

`chooseFlags` judged the disks by the newest *applied* history, which was that of r3. It named r1 and r2, and the flag has no effect on voters.

**Fix.** It judges them by the newest journal if that has a fork which no replica has applied. The conditions for using the flag are unchanged.

## 960005023: a step of `--abandon-ddl` was not simulated

The shard logged generation 2 of the catalog. Two disks and etcd were lost, and the remaining copy of the catalog was older. While the shard had no leader,
`--abandon-ddl` forced another generation 2, with a lower table version. The shard then refused every insert as outdated.

The product takes the generation from the clock, which the simulator omits on purpose. For wrong clocks, the command compares the catalog with each shard
after it has restored them, and forces a higher generation ([TEST-04](TEST-04.md)). The simulator lacked that too.

**Fix.** It runs the comparison, with the product's `CountMissingGenerations`, and only for a version that an abandoned branch has used. It still has no clock for generations.

Passing that version without the flag was not built. The same state arises if the catalog's nodes start on old copies after a wipe. The shard's version is then the only evidence of lost DDL.

## Tests

The scenarios `wipe-before-fork-is-applied` and `leaderless-group-has-higher-generation`, and both seeds in `TestRegressionSchedules`. All four failed without the changes. The fix of [WRONG-82](WRONG-82.md) has since altered schedule 960005023, so only the scenario reaches its fault. No check of the oracle has changed.
