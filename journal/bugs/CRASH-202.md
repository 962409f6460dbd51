# CRASH-202: Values remain on the disks after an erasure is done

**Found by** a model that wrote none of the code, by reading the documents. **Partly fixed.**

| Location | State |
| --- | --- |
| The query log | **Fixed** for the statements that name the table. Before a node reports a `DELETE` as applied, it replaces their literals and error texts. A search for a person can use any column, so the condition does not say which literals to remove. |
| Symbol tables | **Open.** A column's table is shared by all parts, cached by each process, and learned from the parts of peers. So a piece of up to 8 bytes of a frequent string is also in parts that never had the row. A new table for the rewritten part alone would be replaced by the old one at the next merge. Either each delete rewrites the whole table, or each segment stores only the symbols that it uses, which ends the merges that keep strings compressed. Neither was built. |
| Dictionaries of earlier releases | **Open.** They need a rewrite of parts without a matching row. |
| Held files and frozen parts | **Open.** They can be the only copy of other rows, so `system.mutations` names them for the operator. |
| The condition of a failed `DELETE` | **Open.** It stays for 30 minutes, in which its entry could still be committed. |

**Cost.** Each `DELETE` makes each node of the table parse its query log once, at most 64 MiB, and rewrite the files that change. That was not timed. The earlier queries of that table lose their literals.
A node outside the table's shards keeps its log, and so does a statement that named the table before a rename.

**Tests.** `TestDeleteErasesValuesFromQueryLog`, and `TestExpectedFailureSymbolTableKeepsPieceOfDeletedRows`.
