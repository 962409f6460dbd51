# LOSS-947: a forced catalog that gave up the end of a RESTORE deleted later inserts

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** A replica died during a `RESTORE`, which then finished. After an insert, the other two died, and `--abandon-ddl` continued from the first. When an intact disk returned, no file of the insert remained, and `status` was `HEALTHY`.

**Cause.** The table had its staging name again, and two cleanups assumed that such a table has only rows of the backup. The node of the statement dropped it, and salvage deleted every file that its history lacked.

**Fix.** The catalog refuses that automatic drop for a table that has lived through a forced generation, and `status` names it. Salvage holds each file with an insert above the version of the backup, as `undated`.

**Wrong guess.** The first fix only kept the table. The tester's script still failed, which showed the second cause.

**Cost.** A forced generation during an ordinary `RESTORE` also leaves its staging table to an operator, and that node drops no later one until then.

**Test.** `TestAbandonedPublicationKeepsLaterInserts`.
