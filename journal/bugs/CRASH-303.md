# CRASH-303: inserts take the last inode, and then nothing can be dropped

**Found by** a model that wrote none of the code, as a tester, on real processes with disks of 3,000 inodes.

**How it shows.** Inserts into new partitions succeed until no inode is free. `DROP PARTITION`, `TRUNCATE` and `DROP TABLE` then get code 242 with `catalog.vote.tmp: no space left on device`. A restarted node exits, because its journal cannot create a file.

**Cause.** The reserve in `diskbudget` counts only bytes, and each vote of the catalog creates a file.

**Fix.** A reservation also claims inodes, in the same two tiers as bytes: inserts leave 16,384 and merges and fetches 4,096, or a fifth and a tenth of a small number.
A pack counts as one file. Its unpacking for a delete or a backup needs an inode for each part, and waits for those. A query does not spill below the tier of inserts.

**Not changed.** A vote still creates a file. Overwriting it in place would not help a start, for which Pebble creates several. A disk whose last inode another program or an earlier release has taken needs some files deleted, as one without a free byte does.

**Cost.** A second `statfs` for each reservation.

**Tests.** `TestInodesAreKeptInTwoTiers` and `TestInsertsLeaveInodesForDropAndStart`. They replace the expected failure that refused every creation of a file, which inserts can no longer cause.
