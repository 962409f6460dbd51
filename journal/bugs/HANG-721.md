# HANG-721: `OPTIMIZE` waited for a replica that was assumed lost

**Found by** `TestReinstatedDeleteOfLateVersionSparesRowsThatLackItsColumn`, in a run of all tests at a load average of 200. It repeated in 2 of 99 and 2 of 440 runs on starved cores.

**How it showed.** One replica is down and another is erased. After `restore --assume-lost` and an insert, `OPTIMIZE TABLE` did not succeed for 90 s. No node logged anything.

**Cause.** No merge spans the last known position of a replica, so that it need not fetch rows again. That included a replica that the operator had given up, so `OPTIMIZE` got code 341 until it returned, and the test repeated it.
The position is known only if a further entry has followed the insert before the fault, which needed slow cores in that test. In a table with steady inserts it is always known.

**Wrong guess.** That one call hung, in the wait for the erased replica. The stacks showed a retry of a refusal, beside two replicas that were in sync.

**Fix.** `OPTIMIZE` ignores the position of a replica that has been absent since a forced restore. Other merges still respect it.

**Cost.** If that replica returns after an `OPTIMIZE`, it fetches the whole merged parts.

**Test.** `TestOptimizeDoesNotWaitForReplicaThatIsAssumedLost`.
