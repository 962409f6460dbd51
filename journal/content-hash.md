# The content hash of an insert

## Problem

A retry can arrive in another format, column order or batching, and after `ADD COLUMN`. It must get the same 128-bit
hash, and every insert pays for it, out of a budget of 2,000 ns per row for the whole system.

## Options

| Option | Result |
| --- | --- |
| Hash the request body | Not built: it depends on the format and the compression. |
| Hash each row | Not built: it needs a transposition, or a hash call for each value. |
| One xxh3 stream for each column and kind of bytes, keyed by column ID (chosen) | Streams ignore batch boundaries, and a fixed-width column is one call. |

A LowCardinality column feeds the 64-bit hash of each value, not its bytes. A dictionary is then hashed once and gathered,
and plain strings give the same stream. For `ads.events` (`go test ./internal/statements/ingest -bench ContentHash`, two runs):

| LowCardinality columns arrive as | ns per row |
| --- | --- |
| Dictionaries (Native) | 7.8, 6.8 |
| Plain strings | 29, 25 |

In a profile of a three-node flood of Native inserts, hashing was 1.2% of all CPU time.

xxh3 is not cryptographic. It guards against accidents, not against a user who is allowed to insert.
