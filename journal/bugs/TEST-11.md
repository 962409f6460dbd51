# TEST-11: the oracle counted a dropped attempt as a copy of its retry

**Found by** the simulator. Seed 970063363 ended with "the group lacks the saved block 81".

1. Block 81 was saved at table version 6, and r3 stopped.
2. The shard logged a `TRUNCATE` at version 11. A client repeated the insert, and r1 and r2 saved it as new rows.
3. The disks of r1 and r2 were erased, with both copies of those rows.
4. r3 adopted the log from the registry, applied the `TRUNCATE`, and deleted its file of version 6.
5. `--abandon-ddl` later removed the `TRUNCATE` from the catalog, and `--void-missing` gave up the part of step 2.

**Cause.** The product was right: faults had destroyed every copy, and the drop was committed when r3 applied it. The oracle does not count a dropped attempt as a copy,
but asked only the final catalog which attempts were dropped. After step 5, the file of version 6 therefore counted as having survived step 3.

**Fix.** `isDestroyed` also reads the drops from the shard's final history. That history must have held the attempt, have removed it by a drop no later than the
table version of the saved insert, and not have logged it again. A copy of the saved attempt itself never meets that condition. The product is unchanged.

Discounting the attempts that any abandoned drop covers was not built. It would also accept a loss in a shard that never logged the drop.

**Tests.** `TestOracleCountsCopiesAfterAbandonedDrop` and the seed, now in `TestRegressionSchedules`, failed without the fix. The former also removes the last copy of
the retry without a fault, and requires the oracle to report the loss.
