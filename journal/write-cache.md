# Direct writes and recycled files in a flood

## Problem

Writing parts into new pages of [the page cache](page-cache.md) was the largest item of a drain's profile on a tmpfs: 340 ns for each row, of 2,650 in all servers.
The shelved commit 4651145 had [a write cache](unreleased/page-cache.md) for that, and this is its port. [The CPU time of a drain](drain-cpu.md) has the totals.

## Differences from 4651145

- It takes staged parts only in a flood. A direct write and the sync of the file's last page are two waits for the disk, where a buffered write has one.
- A part is received straight into the cache.
- A merged part passes through a ring of 4 MiB, and its sources lose their protection when the merge ends.
- `limits.disable_direct_io` turns it off, together with the recycling.

No rule of durability changes: the same syncs follow the writes, and the scrub, a fetch and a backup verify the file itself.

On ext4, staging and the files of merges took 490 ns for each row in 76083bc, and 235 with the cache, in one profile each of 20 million rows.
The cache costs up to 128 MiB for each core. Its first use is 60 to 90 ns of such a short drain, because a virtual machine pays for each new page.

## Recycled files

Four threads wrote files of 2.5 MiB with `O_DIRECT` and `fdatasync`, on a shared virtual disk with ext4, no journal and `discard`. Three alternating runs:

| | MB/s | CPU µs for each file |
| --- | --- | --- |
| Delete an old file, and create a new one | 868, 801, 829 | 671, 740, 688 |
| Rename an old file, and overwrite it | 1,129, 1,291, 1,201 | 491, 450, 504 |

In the drill the removal of parts fell from 13 to 6 ns for each row. The gain in time was not measured apart from the AVX2 kernels.

| Option | Assessment |
| --- | --- |
| Append to shared segment files | Not built. Salvage, fetches and backups need one named file for each part ([staging files](staging-files.md)). |
| Overwrite the files of merged parts (chosen) | No name or format changes. Up to 128 files of a table wait in `tmp/`, for at most 2 s after the flood. |

| Hazard | Guard |
| --- | --- |
| A backup has a hard link to the file | Its link count must be 1. |
| A fetch, the scrub or `cp` still reads it | The kernel must grant a write lease, which it does only for the sole descriptor. |
| A power loss restores its former name | It is reused only after a sync of the parts directory. |
| A power loss leaves old bytes under the new name | The start verifies each staged file against its name, and the checksums cover the attempt ID. |
| `OPTIMIZE ... FINAL` promises that a dropped column is gone | It removes the waiting files. |

## Power loss

A cluster ran on ext4 over a loop device. In a flood of 12 connections, every process was killed and the device's file copied, which drops the file system's
unwritten pages. In 9 restarts from such copies, each replica had every acknowledged insert once, with its values. That does not reorder the writes within a disk's cache.

Without ext4's journal, the first restart passed too. In the second, `e2fsck` cleared a marker of Pebble that had been synced. The node reported its journal
as corrupt, and the shard waited for the operator. No part was involved.
