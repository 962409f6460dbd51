# The identity of an insert

[WRONG-07](bugs/WRONG-07.md), [LOSS-11](bugs/LOSS-11.md) and [LOSS-12](bugs/LOSS-12.md) have since replaced the alias, the retry of a conflict and the clock.

## Problem

Every insert without a token was identified by its values, forever: +500, -500, +500 summed to 0. The hash also covered only the
fields that were columns, so the same JSON got another hash after `ADD COLUMN` or `DROP COLUMN`. It was then doubled without a token, and
refused with one.

## What ClickHouse 26.7 does

Each insert was sent twice to the embedded engine, into a `MergeTree` with `non_replicated_deduplication_window = 100`. A replicated table
was not run; its defaults are 3,600 s and 10,000 inserts.

| Insert | Copies | Here |
| --- | --- | --- |
| The column list omits a `DEFAULT now()` or UUID column, or it is `MATERIALIZED` | 1 | The same |
| A JSON row omits a `DEFAULT generateUUIDv4()` column | 2 | The same |
| Those with `async_insert = 1` | As without it | The same |
| `INSERT ... SELECT`, also with `ORDER BY a, b`, or `ORDER BY ALL` in a subquery or a union | 2 | The same |
| The same with `ORDER BY ALL`, or a token | 1 | The same |
| `insert_deduplicate = 0`, or `async_insert_deduplicate = 0` | 1, because `deduplicate_insert` defaults to `enable` | 2: the client asked for that |
| A token with `deduplicate_insert = 'disable'` | 2 | Refused |

There is no default count here, because a backlog can exceed 10,000 inserts. Tables from before this change keep ignoring all defaults and
deduplicating every `INSERT ... SELECT`, so that their stored hashes still match.

## A hash that survives ALTER

| Option | Result |
| --- | --- |
| Hash the bytes as sent | Not built. A token retried in another format or key order would conflict, and no stored hash would match. |
| Look up the hash under each earlier set of columns | Not built. Every insert into an altered table would call other shards. |
| Derive a first block ID from the original columns, and take a second on a conflict | Built and removed. The ID depended on the order of arrival; see below. |
| Hash the bytes whenever a field is skipped or belongs to an added column | Not built. It needs no lookup, but after one `ADD COLUMN` a retry in another format or key order would be doubled. |
| Select the shard by the original columns, write under one ID, and look up one other | Chosen. Stored hashes match. An insert into an altered table makes up to two more reservations at its own shard, and releases them. That cost was not measured. |

- A dropped column stays in the definition, and readers still decode its field for the hash. A value that does not parse is skipped.
- With a token, a conflict is tried again without the added columns, newest first.
- Without one, the block ID is the hash of the values, or of the bytes if a field was skipped. Storing only "a field was skipped" would
  lose rows: after `ADD COLUMN event_id`, every event that equalled an earlier one in the other columns would be a duplicate for an hour.
- `ALTER` can change which of the two applies, so the other is looked up first. Rows are written under it only to complete an insert that
  has lost a partition.
- The lookup and the write are two steps. A change of the columns therefore outdates open tickets. Otherwise an attempt from before the
  change could commit after its retry's lookup.
- A forwarded insert never starts a later generation, so one that arrives after the window is harmless. Its sender writes that generation.

The removed option gave two inserts that differed only in an added column the same first ID. Once the record of the earlier one was gone,
through a TTL, a void, a lost replica or `TRUNCATE`, the retry of the later one took the free ID. It was doubled in all four cases. When
the lost replica or a backup returned, the earlier insert conflicted with it and stayed out. That option also doubled a retry whose
skipped field was null or empty and had become a column.

A window can pass between two attempts of one request, such as after a failover with a count of 100. The later attempt then names the
generation of the first. An insert with such a window is not forwarded.

`go run ./bench insert-cost` ran three times before and after, alternately, with the whole cluster on 3 cores of a busy machine. An insert
with a token cost 28.4 to 30.7 ms of CPU before and 29.8 to 33.4 after in `serial`, and 6.1 to 6.7 against 5.2 to 6.6 in `1-table`.

Not recognized: a retry that is encoded again without a dropped column, or an `INSERT ... SELECT` whose columns changed. With a token both
get code 117. A definition keeps 64 dropped columns.

A lookup alone doubled one case: a skipped field becomes a column, the insert is sent again while its rows are absent, and a backup or a salvage then returns
them under the old ID. The retry now records both IDs. The second takes the place of the content hash, which a derived ID makes redundant, so an insert record grows by
one byte and not by 16. Always writing under the hash of the bytes would have been simpler, but an altered table would then miss a repeat in another format.


The alias is omitted if the lookup finds an insert outside the window. With it, a restore from parts took the two for one.

At first every pause between two inserts counted for at most 10 s of the window. A table with one insert a day then remembered each for a year, and lost
the third row of the ledger. An entry now says how long its leader has been available, and that time counts in full.
