# WRONG-826: A backup lost the refusals that follow the loss of all journals

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After `--from-parts`, the source of a view refused the retry of a dropped insert ([WRONG-201](WRONG-201.md)). Its restored copy took it, and the view counted it twice.

**Cause.** That refusal follows from the history of the shard, and a backup had only the records of single inserts.

**Fix.** Each shard reports whether it refuses such inserts, and for which partitions. The backup stores the union, and a table that is restored with a view has it as `Restored.RecordLoss`, from which its leaders
apply the same rule. An entry in the log was rejected, because the list has no bound, and the summary of a manifest needs one. Refusing the `BACKUP` would leave 30 days without one.

**Cost.** The 30 days begin again with each restore, as they do for the records. A repeat of the `DROP PARTITION` ends the refusal for that partition. The limits of the rule remain, such as `TRUNCATE`.

**Test.** `TestBackupKeepsRefusalsAfterLossOfJournals`.
