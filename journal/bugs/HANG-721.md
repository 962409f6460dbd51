# HANG-721: an `OPTIMIZE` does not end after a forced restore on starved cores

**Found by** `TestReinstatedDeleteOfLateVersionSparesRowsThatLackItsColumn`, in a run of all tests at a load average of 200.

**How it showed.** One replica is down and another is erased. After `restore --abandon-ddl --assume-lost`, a `DROP COLUMN` and an insert, `OPTIMIZE TABLE` had no answer for 90 s. No node logged anything.
It repeated in 2 of 99 runs with ten clusters on two cores, and in none of 60 on free cores.

**Cause.** Not traced, and I do not know whether earlier builds have it. By reading, two waits have no bound below `receive_timeout`: for a responsive replica that does not hold the last block, and for its pending merges. The erased replica had to fetch the first part.
