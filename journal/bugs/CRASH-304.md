# CRASH-304: Erased values, parameters and passwords were disclosed

**Found by** a model that wrote none of the code, on real processes.

| What showed | Cause | Fix |
| --- | --- | --- |
| The condition of an unfinished `DELETE`, to every user, in `system.mutations` | No check of the role | Only an admin sees it. |
| An invalid parameter, in the `exception` of `system.query_log` | The error quotes it, as can many others. | A statement with parameters logs only the name of its code. |
| The password in `remote(...)` | Literals were hidden only after "unknown function", and another error can come first. | They are hidden whenever a statement fails before it has read a row. A list of functions with credentials would never be complete. |

**Cost.** The log says less about failed queries. Records that 81409328 has written stay until the log's files rotate.

**Tests.** `TestOnlyAdminSeesConditionOfDelete` and `TestQueryLogRecordsStatementsWithoutSecrets`.
