# LOSS-33: a load that overlapped a drop kept an outdated table version

**Found by** an independent test of backups. The load repeated its attempt and succeeded. A later `--from-parts` set its 6,000,000 rows aside as dropped.

**Cause.** That of [LOSS-26](LOSS-26.md). Both attempts had the same content, so the entry took the file of the first, with the version from before the drop.

**Fix.** The same match by ticket. Its first version still let any closed ticket supply a missing part, which left this fault on a replica that had only the first attempt.
The block ID index now decides that too.

**Cost.** Such a replica fetches the part.

**Test.** `TestStagedFileOfEarlierAttemptIsNotServed`.
