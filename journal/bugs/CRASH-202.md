# CRASH-202: Values remain on the disks after an erasure is done

**Found by** a model that wrote none of the code, by reading the documents. **Partly fixed.**

| Location | State |
| --- | --- |
| The query log | **Fixed** for the statements that name the table. Before a node reports a `DELETE` as applied, it replaces their literals and error texts. A search for a person can use any column, so the condition does not say which literals to remove. |
| Symbol tables | **Open, after an attempt** (below). A column's table is shared by all parts, cached by each process, and learned from the parts of peers. So a piece of up to 8 bytes of a frequent string is also in parts that never had the row. A new table for the rewritten part alone would be replaced by the old one at the next merge. |
| Dictionaries of v0.3 and earlier | **Open, not attempted.** A large merge copies whole dictionaries, so no footer says which parts have such a string. Finding them takes a read of every string column of the table. |
| Held files and frozen parts | **Reported.** They can be the only copy of other rows, so `system.mutations` names them for the operator. |
| The condition of a failed `DELETE` | **Fixed** for a statement that has no effect: its node tells the replicas, which erase the condition once a confirmed catalog lacks it. After an unknown outcome or a restart it stays for 30 minutes, in which its entry could still be committed, and the `latest_fail_reason` of each later delete says so. The end of a later delete could fence such an entry, but would then refuse every `DELETE` that takes longer than the interval of a steady series. |

**Cost.** Each `DELETE` makes each node of the table parse its query log once, at most 64 MiB, and rewrite the files that change. That was not timed. The earlier queries of that table lose their literals.
A node outside the table's shards keeps its log, and so does a statement that named the table before a rename.

**The attempt on symbol tables.** Each segment stored its table with the unused symbols of 4 or more bytes overwritten, which readers of v0.4 accept. The table precedes the blocks, and is sent to the replicas before they are encoded,
so the encoder first compressed the strings once more, until it had seen every symbol. On the generated advertising table, 99% of the tables in parts of 1,000 rows had an unused symbol, and 20% in parts of 10,000.

| Nanoseconds a row, three alternating runs on one core of a loaded machine | Before | With it |
| --- | --- | --- |
| `BenchmarkBuild`, 1,000 rows | 123 to 136 | 178 to 196 |
| `BenchmarkBuild`, 10,000 rows | 95 to 105 | 111 to 129 |
| `BenchmarkRun`, 100 parts of 1,000 rows, whose tables now differ | 180 to 194 | 278 to 309 |
| `BenchmarkRun`, 100 parts of 10,000 rows | 106 to 112 | 99 to 128 |

It was not kept. Every table would pay that, also without deletes, and the promise would still not hold for any existing part until the whole table had been rewritten. Its effect on an erasure was not tested.

**Tests.** `TestDeleteErasesValuesFromQueryLog`, `TestConditionOfFailedDeleteIsErased`, `TestFinishedDeleteReportsConditionOfUnknownOutcome`, and `TestExpectedFailureSymbolTableKeepsPieceOfDeletedRows`.
