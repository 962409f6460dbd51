# Recovery steps that restarted without end

**Found by** the review in [slow-recovery.md](../slow-recovery.md).

**Symptom.** `--from-parts` with 30,000 parts at 8 Mbit/s failed on every attempt for 91 s. By the code, a transfer of block IDs restarted whenever 64 MiB were logged during it;
that size was not reproduced.

**Cause.** A file list delayed the heartbeats behind it, was sent again every 300 ms, and outlasted the campaign. A snapshot had the manifest from the start of its transfer.

**Fix.** Arriving bytes of a frame count as a heartbeat. A campaign waits 1 ms more for each listed file, and a list is not repeated within that time. The same restore then took 35 s.
A snapshot also carries the records that are applied during its transfer, and ends with the manifest of that time. It keeps the first manifest if its queue overflows,
or if the leader can have read records from part files meanwhile.

A rebuild without a leader did not reproduce. With the [new fetches](HANG-06.md), two erased replicas of six tables were rebuilt over a shared 20 Mbit/s in 42 s and 47 s, with queues of 400 ms
and 2 s, and no sample showed a read-only group. The original case had separate machines, and was not repeated. So no test shows it.

**Cost.** A voter that stalls delays a restore from parts by 1 ms for each file. A transfer can queue 262,144 records. A report has a new field.

**Tests.** `TestIncompleteFrameCountsAsHeartbeat`, the scenario `slow-file-lists` and `TestSnapshotIncludesInsertsDuringItsTransfer` fail without the fix.
