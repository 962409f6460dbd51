# OTHER-430: BACKUP ALL failed if a table was dropped or replaced before its turn

**Found by** a model that wrote none of the code, as a lead: an hourly `CREATE OR REPLACE` could prevent every long backup.

**Cause.** The statement selected its tables once, by UUID.

**Fix.** It selects them again, up to 20 times, and keeps each finished copy whose name and views still match.

**A sibling.** A database omitted every table whose name began like a temporary one, such as `_tmp_create_report`. Only the generated names are omitted now (`TestStatementsOnThreeShards/names`).

**Cost.** A finished table that was renamed meanwhile is uploaded again.

**Test.** `TestTablesChangeDuringStatements`.
