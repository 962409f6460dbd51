# Loading block IDs without stopping other tables

## Problem

A replica that takes its history from the registry or from part files adds the block IDs of its parts in random order. They arrived faster than Pebble compacted them, and at
12 sublevels in level 0 Pebble stops the writes of all groups. `IsStalled` stayed false, because no single call to the disk was slow. The cache had 32 MiB on a node of any size, half of it for memory tables.

## Measurements

`go test ./internal/replica/journal -run '^$' -bench Indexing -benchtime 1x -blocks 10000000`, on four cores of a busy machine. Another table writes once in each millisecond. Each line is one run.

| Variant | Indexing | Compacted | Longest other write | Writes over 1 s | Lookup of a new ID |
| --- | ---: | ---: | ---: | ---: | --- |
| Before | 95 s | 4,740 MiB | 4,409 ms | 23 | 32 µs, 1.6 misses |
| Paced, 3 compactions, runs of 10,000, cache of 32 MiB | 121 s | 5,418 MiB | 244 ms | 0 | 23 µs, 1.4 misses |
| Paced, 3 compactions, runs of 262,144, cache of 128 MiB (chosen) | 60 s | 2,985 MiB | 36 ms | 0 | 23 µs, 1.3 misses |
| The same again | 53 s | 2,880 MiB | 15 ms | 0 | 24 µs, 1.3 misses |

## Decision

- **Pacing removes the stalls.** Before each batch of 4,096 records the loader waits for a running flush, and for compactions while level 0 has 6 sublevels. Transfers from a peer are paced too.
- **Long sorted runs halve the time.** All loaders of a node share one buffer limit, which follows the cache.
- **`DB.Ingest` was not built.** An ingested table is outside the numbered batches, by which a start detects that Pebble has lost a file. To number it, the mutex of all commits would be held during
  its syncs. Runs in random order would also overlap as before, so only an external sort of all records would save the compactions, which take half of the CPU time.
- **A write stall is reported.** After 1 s it is logged, and after 5 s it is a stalled disk. The syncs behind it make the replica impaired, now that its state machine keeps running ([the disk queue](disk-queue.md)).
- **The cache has 1/16 of `limits.memory_mib`**, and at least 32 MiB. The shares then add up to 0.871, within the 7/8 of the Go runtime.

**A wrong guess:** that the larger cache would remove most misses. At 10 million IDs, 128 MiB changed little. The third compaction was not measured by itself.
The keys, the values and the Pebble format version are unchanged.
