# OTHER-200: after a DELETE, RESTORE refused a view that took inserts during its backup

**Found by** a model that wrote none of the code, by reading the manual. Under constant inserts that is every view.

**Cause.** The view derives rows from the inserts after the backup's archive. A delete in the source would remove them uncounted, and one in the target would miss them.

**Fix.** The restore loads those parts, without deletes, into a temporary source with a temporary view and target, and archives it. The parts of that target are loaded with those of the real one, through its deletes. The view is published as archived.

| Rejected | Because |
| --- | --- |
| An archive and deletes after the publication | A crash between them shows erased rows. |
| Real `DELETE` statements in the staging tables | A condition is compiled for the column types of its time, which the backup can lack. |
| Omitting those inserts | The offsets of streams would have to be cut to match, and a table would have other rows with its view than without. |
| Storing the derived rows in the backup | Existing backups would stay refused. |

**Cost.** Such a restore needs every replica and a finalized upgrade. It loads the parts with those inserts twice, and the whole source from a backup of 81409328. Their deleted rows are on the disks until it ends.

**Test.** `TestStatementsOnThreeShards/live`. It replaces the test of the refusal.
