# CRASH-303: inserts take the last inode, and then nothing can be dropped

**Found by** a model that wrote none of the code, as a tester, on real processes with disks of 3,000 inodes. **Open.**

**How it shows.** Inserts into new partitions succeed until no inode is free. `DROP PARTITION`, `TRUNCATE` and `DROP TABLE` then get code 242 with `catalog.vote.tmp: no space left on device`. A restarted node exits, because its journal cannot create a file.

**Cause.** The reserve in `diskbudget` counts only bytes, and each vote of the catalog creates a file.

**Options, not built.** Reserve inodes as bytes are reserved. `vfs.DiskUsage` does not report them.

**Test.** `TestExpectedFailureDropNeedsFreeInode` shows the refused drop. No test shows the missing reserve, which needs a mount.
