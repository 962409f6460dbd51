# TEST-927: the simulated operator did not name a disk that the status named

**Found by** the simulator, with the growth seed 8200800156, in one of 200,250 new schedules.

**How it showed.** A shard never converged. Its status named `r1` as an old disk, and the operator kept passing `--assume-lost r2,r3`.

**Cause.** The product was right. Two followers had committed an entry before their leader had synced it. The leader stored its part and crashed, and both followers lost their disks.
That part proves that every journal lacks a committed entry. The operator counted only the disks that a fault had damaged.

**Fix.** Beside two damaged disks, it also names a replica with such a part. The oracle is unchanged.

**Test.** `TestScheduleWithUnjournaledCommitConverges`.
