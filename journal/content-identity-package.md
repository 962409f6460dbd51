# Deduplication by content behind one type

## Problem

`ingest.Insert` held the hashers, scopes and lookups of all three kinds of identity, so every feature of `INSERT` had to be read against all of them. Two defaults also
discarded distinct inserts: in a table without `ENGINE`, 500, -500 and 500 summed to 0, and equal async inserts counted once.

## Decision

| | 76083bc | Now |
| --- | ---: | ---: |
| Methods of `ingest.Insert` | 104 | 61 |
| Its fields | 29 | 21 |
| Files with its methods | 18 | 8 |
| Lines of `ingest` without tests | 4,935 | 2,870 |
| Lines of `ingest/insertid` and `ingest/contentid` | | 1,273 and 1,255 |
| Methods of `contentid.Identifier` | | 37 |

The total has grown by about 460 lines: the rules of [fallback tokens](fallback-token-origin.md) and of [the barrier](upgrade-barrier.md), imports, and the comments of exported names.

A random ID creates no hasher. A token uses `insertid.Hasher`, and never reaches `contentid`. It no longer evaluates defaults without their session, which only content needs. That gain was not measured.
Only a token still hashes a map twice.

The review proposed one package. The hashers have their own, because tokens need them and speed work will replace them: in a frozen package, a token would have depended on it.
Five flags of a lookup became one `lookupKind`, and `Identity.Refusal` replaces `omitsAddedColumns` and serves three more refusals.

## Defaults

A new table without `ENGINE` is a `MergeTree`. A `replicated_deduplication_*` setting without `ENGINE` is refused, because it shows that the script relies on the old default.
Choosing `ReplicatedMergeTree` for it would have kept such scripts working, but ClickHouse stores both inserts there. `lodestone sql` still gives a file its token under `async_insert`.
The replay of Vector's requests failed after the change of `async_insert_deduplicate`, and now sends that setting, as its users must.

## Skipped columns

| Option for a Parquet column that no vector holds | Result |
| --- | --- |
| Refuse the file without a token | Rejected: it is an ordinary file, and loads today. |
| Physical values only in the ranges that fail | Rejected: a wide decimal fails by its value, so the hash would depend on the row groups. |
| Physical values of all skipped columns, from the first row, once one range fails | Chosen. Files that decode keep their stored hash. |

Without a column list, 76083bc identified such a file by its bytes, and the alias still finds those. With a list it ignored the column, so it counts a retry in other bytes once, and the new
hash would double that. Such an insert is therefore refused until finalization. After it, a record with only the listed values causes code 117.
A damaged skipped column and hash state above 4 MiB are refused, where the bytes used to stand in.

## The limit of 16 dropped defaults

The 17th drop used to forget the first, and doubled its retries. No limit would make each insert compute any number of earlier definitions. The `ALTER` now waits until the catalog has recorded
that the window has passed, and then empties the list.
