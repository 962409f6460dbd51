# Direct writes in a flood

## Problem

Writing parts into new pages of [the page cache](page-cache.md) was the largest item of a drain's profile: 340 ns for each row, of 2,650 in all servers.
The shelved commit 4651145 had [a write cache](unreleased/page-cache.md) for that, and this is its port.

## Differences from 4651145

- It takes staged parts only in a flood. A direct write and the sync of the file's last page are two waits for the disk, where a buffered write has one.
- `limits.disable_direct_io` turns it off.

No rule of durability changes: the same syncs follow the writes, and the scrub, a fetch and a backup verify the file itself.
