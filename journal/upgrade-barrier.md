# A barrier for the records of 7db1556 and 9e569eb

## Problem

Those records have no digest, user, skipped field or hash of their input. 76083bc computed their IDs again, down to the old batch boundaries of each reader, and still doubled some retries and
discarded some distinct inserts ([LOSS-50](bugs/LOSS-50.md), [LOSS-54](bugs/LOSS-54.md), [LOSS-25](bugs/LOSS-25.md), [WRONG-14](bugs/WRONG-14.md), [WRONG-23](bugs/WRONG-23.md), [LOSS-16](bugs/LOSS-16.md)).

## Decision

While such a record can be within the window, its table refuses inserts without a token with code 242. `lodestone upgrade finalize` is the confirmation that retries have finished,
so the barrier needs no catalog entry or command of its own. After it, the leader lets such a record match no insert. The old IDs and batch boundaries are deleted.

A rolling upgrade from 76083bc must refuse nothing, so the barrier has to know how the cluster came.

| Evidence | Result |
| --- | --- |
| The table has no `passed_fence_version` | 76083bc records none for a table with one shard. |
| Its shard's fence is within the window | Any `ALTER` moves the fence too. |
| A new field in the manifest or the catalog | 76083bc must be able to read both until finalization. |
| Both of the first two, and a file in each data directory that 76083bc has not run | Chosen |

A new disk gets that file too. It can then refuse a harmless insert in an unfinalized cluster, where without the file it could double a retry.

**Wrong guess.** An older record was first one without a digest. The completion of a partial insert through its request ID has none either, and its retry got code 117
(`TestFallbackTokenWithUserDefaultCountsOnceInAnotherFormat`). An older record has no keys at all.

## Rounded values under a token

A token never expires, so no barrier helps with [LOSS-56](bugs/LOSS-56.md). If a dropped type can have rounded the values on either side, the node first looks the token up with a digest that no insert has. Only a
record without digests matches that, and the insert gets code 117. The leader needed no change.

## The summed digest of INSERT ... SELECT

A sum of SHA-256 hashes can be forged by choosing rows. Each row's hash is now also encrypted with AES under a secret and summed.

| Option | Result |
| --- | --- |
| Key the stored digest with a secret of the table | Rejected: a retry on 76083bc, across finalization, or after a load into a new table would have another digest, and be doubled. |
| A multiset hash without a key, such as LtHash | Rejected: about 2 KiB of work for each row, and the same change of the digest. |
| Keep the digest, and add the keyed code with an ID of its key in the unused digest of the input | Chosen |

Other codes under one key prove other rows. Under different keys the comparison is that of 76083bc, so the loss of the key doubles nothing. One secret in the catalog serves all tables, and so outlives a table.
No collision of the sums was constructed: `TestKeyedDigestTellsApartEqualSums` copies them.
