# TEST-12: the simulated operator did not name a replaced disk

**Found by** the simulator. Seed 970038707 ended with "no convergence: no insert succeeds".

**Cause.** The disk of r2 was replaced, and r1 started an epoch while r3 was down. The registry and the disk of r1 were then lost, so the newest
remaining journal named a former disk for r2. The shard reported `empty, replaced or old disk: r2`, and waited for `--assume-lost` with r2.
It must, because that former disk can have held saved inserts.

`chooseFlags` took the disk of r2 for intact, and named only r1. That replica was a voter, on which the flag has no effect. [TEST-08](TEST-08.md) had corrected this only for forks.

**Fix.** The flag also names a replica that the shard waits for, if the newest journal has another disk for it. The conditions for using the flag, the oracle and the product are unchanged.

**Test.** `TestOperatorAssumesReplacedDiskLost` runs the seed, which failed without the change. There is no scripted scenario, so a change of the protocol or the simulator can alter the schedule.

**Cross-check.** That fix trusted the disk IDs in the product's journal, so the flag could hide a needless wait. `confirmReplacedDisk` now fails a schedule unless the simulator
itself ran the replica on that disk, in the last epoch start of all three replicas or a later one. It also covers forks. A mutant whose republication records a new disk only with
`--assume-lost` passed all 1,500 default schedules before, and now fails 4. The product passes 10,000 schedules from seed 1151000000.
