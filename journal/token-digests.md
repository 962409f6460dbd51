# The digests of an insert with a token

## Problem

The SHA-256 digests of [LOSS-25](bugs/LOSS-25.md) took 223 ns for each row of a drain, of 2,650 in all servers, and building their input another 25. They cover
343 bytes of each row: the input, the values, and 16 bytes for each `LowCardinality` value.

## Options

Throughput for 40 kB on one core of a busy Zen 5:

| Hash | GB/s | Assessment |
| --- | ---: | --- |
| SHA-256 with SHA-NI | 1.4 | |
| BLAKE3 with AVX2; with AVX-512 | 2.3; 3.4 | It needs no key. I expected 8 GB/s. It is slower than SHA-256 below 6 kB, which is a column of 1,000 rows. |
| GMAC of `crypto/cipher` | 4.3 | It cannot be streamed. |
| HighwayHash (chosen) | 10.7 | A keyed function with a 256-bit result, and a streaming library with AVX2 and NEON. It has less cryptanalysis than the others, but nobody sees a result. |

| Design | Assessment |
| --- | --- |
| One pass | Without the input's digest, a retry of CSV without names conflicts after an `ALTER`. Without that of the values, a retry in another format does. |
| Hash only after a match | The input is streamed, and the rows are split by partition or spilled. Hashing them again needs a second copy of every insert. |
| A mark on new tables | Existing tables would never gain. |
| The catalog's key, and its ID in each record | A record of 76083bc, or of a lost key, would match by XXH3 alone. |
| **The key in each record, and a lookup before hashing** | Chosen |

Each record has a 64-bit seed, so the key survives exactly as long as the rows. An attempt first reads the last record of its token, and hashes
under that seed, or with SHA-256 if the record has none. Without a record it derives the seed from the token and the catalog's key, so concurrent attempts agree.
The lookup reads the node's own journal, or is one call to the leader. A table that was created under the present key needs none, which keeps a round trip
out of every live insert. Inserts without a token, and `INSERT ... SELECT`, keep SHA-256.

## Costs

- An entry and a block ID record grow by 10 bytes for each insert. A part does not grow.
- Digests under different seeds cannot be compared. That needs a record from before finalization or from a lost catalog key, and then either a failed
  lookup, or a salvage or a backup that returns it after the token was used again. At first such records matched by XXH3 alone, which undid LOSS-25 for them.
  Now they never match. A client's attempt gets the retryable `ErrOtherSeed`, and its node then looks up every seed of that table. A salvage holds the insert as a conflict.
  Hashing again inside the attempt was rejected as above.
- An `insert_fallback_token` keeps SHA-256, because an attempt under deduplication by content looks for its record, and has no field for a seed.

`TestCollisionUnderOtherSeedIsNoDuplicate` has a constructed collision against a record without a seed.
