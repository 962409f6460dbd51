# LOSS-71: the runbook's export and load lost rows that were exempt from the TTL

**Found by** an independent test of the operator's procedures. 7db1556 had added a `DateTime` column and a TTL on it. After the upgrade, the older rows stayed in the table,
but expired from its copy seconds after the load.

**Cause.** The exemption of [LOSS-06](LOSS-06.md) belongs to a table of 7db1556. The procedure created a new table with the same TTL, in which the exported default, 1970, is an ordinary value.

**Fix.** The procedure removes the TTL of the copy before the load, and the steps for adding shards say the same. The program is unchanged: an export does not mark the
exempt rows, so a new table cannot tell them from rows that must expire.

**Cost.** The operator sets the TTL again, after a check of the rows that it would delete.

**Test.** `TestRunbook/Backup_and_load`.
