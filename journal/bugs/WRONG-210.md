# WRONG-210: a retry with a token was stored again after EXCHANGE or RENAME

**Found by** a review of the limits in the manual of v0.4. A table is rebuilt by `INSERT ... SELECT` and exchanged, and a loader retries an insert whose reply was lost. The new table has the rows but not the token, and stores them again.

**Cause.** A token stays with its table, and nothing asked the table that had the name before. [An argument](../unfixable-cases.md#inserts-upgrades-and-clones) that the retry equals a replay was right, but a refusal can be limited to those tokens.

**Fix.** The catalog entry of a rename has its time. For an hour, an insert with a token into a table that got its name by a rename looks the token up in the tables that have lost that name.
If only such a predecessor has it, the insert gets code 36. It is no duplicate, because nothing shows that the rows were copied. `insert_is_first_attempt = 1` states that it is a load, and skips the lookup.

## The bounds

Each keeps an ordinary use working. The first three are cases of the test.

| No refusal | Ordinary use |
| --- | --- |
| After a `TRUNCATE`, or a drop of all partitions of the insert | Truncate a staging table, load the same batches, and exchange it. P2 promises that reload. |
| In a table that was created under the name, also by `OR REPLACE` or `AS SELECT` | Rename the staging table, create it again, and load the same batches. In the catalog this equals a rotation by `RENAME` and `CREATE TABLE`. |
| For other values, if both tables have the same columns | Tokens that begin again in each table of a rotation. With other columns the hashes are not comparable, so any record of the token refuses. |
| Between tables of one lineage | The runbook sends everything since a backup again, under the same tokens. A restored table has the token of each of its rows. |
| After an hour, and beyond the last four predecessors | A later reload. The hour is the default deduplication window, and uses the clocks of two nodes. |
| In a shard that the insert queue bypasses | Such a table asks for availability. A token that waits in the queue of a predecessor is not found either. |

**The first version stopped ordinary use,** as an independent test showed. It also checked a table from `CREATE TABLE ... AS SELECT`, which refused the second run of a job that builds its staging table so. And it refused the files that
`lodestone sql` loads into two tables in turn, whose tokens derive from their content. That command now marks the first attempt of each file, so a manual second run after a rebuild doubles the file, as in v0.4. A program that loads two such tables under its own tokens needs the setting: its requests equal the retry.
The drop of any one partition had ended the check, which doubled the rows of the insert in the others.

**Rejected**, on paper. A duplicate in place of the refusal loses the rows of a replay. A copy of the block IDs by `INSERT ... SELECT` is wrong for any query with a filter.

**Cost.** For that hour, one more lookup for each insert with a token. The median of single-row inserts on three cores rose from 2.94, 3.45 and 3.09 ms to 3.11, 3.68 and 3.30 ms (three runs of 300 that alternated between two tables).
Other inserts only read the time of the last rename. A load of the same batches right after an exchange needs the setting, new tokens or a `TRUNCATE`. The catalog has a new field, so the refusal begins with finalization.

**Left.** The cases of the table; a predecessor that was dropped, which has no records; an exchange of two `Distributed` tables; an insert through a `Null` table; and one that is identified by its content, also with a fallback token. The last two were not attempted.

**Tests.** `TestRetryWithTokenAcrossRenameIsRefused` fails in its seven cases of a retry without the fix. `TestPredecessorsAreBounded` covers the bounds. `TestExpectedFailureRetryWithTokenIsStoredAgainAfterDrop` shows what is left.
