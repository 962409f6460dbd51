# TEST-21: the simulated operator missed a replaced disk

**Found by** the simulator, with seed 1010146326. It fails on d6e62be too.

**Symptom.** The registry is missing, and shard 1 waits for r2. The simulated operator never passes `--assume-lost`.

**Cause.** r1 and r2 commit entries in a new epoch while the old leader r3 is paused. The disk of r2 is erased. Its replacement catches up with
the deposed r3 and restarts, so the simulator counts it as intact. The newest journal, that of r1, names the erased disk, so the product is right to wait.
`chooseFlags` called `findReplacedDisks` only if it had already found a damaged disk.

**Fix.** After a disk fault, and without two verified replicas or an untouched registry, an awaited replica with a replaced disk counts as damaged.
`confirmReplacedDisk` still checks the replacement against the simulator's own records. The product and the oracle are unchanged.

**Test.** The seed is in `TestRegressionSchedules`.
