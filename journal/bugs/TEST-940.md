# TEST-940: Three scenarios no longer reached their rules with every seed

**Found by** the mutation run (`make test-mutations`), which requires that all 50 seeds detect each removed rule.

**How it showed.** `rejoin-is-logged` was detected by 40 seeds, `extraction-checks-attempts` by none, and `success-needs-entry-in-each-shard` by 45.

**Cause.** Each script relied on an order of events that it did not enforce. The three rules are still reachable, and the oracles see their removal.

| Scenario | Cause | Fix |
|---|---|---|
| `replica-rejoins-idle-group` | Since 5c89ae15 the leader logs the end of a replica's salvage. If the replica's journal is durable by then, that entry also shows that it has rejoined, and the rule has nothing to do. | The script holds the journal syncs of the replica until that entry is applied. |
| `abandoned-retry-beside-lost-source` | The retry must have the index of the first attempt. The script counted on two entries after the fork. The salvage progress of 5c89ae15 is a third, so the retry had index 6 instead of 5. | The script fills the log up to that index, and fails if the indexes differ. |
| `statement-is-abandoned` | Shard 3 must not have started the table. The script cut it off when its first-named replica had the table, but the other two can start the group earlier. In the five seeds the catalog had recorded that start. | The script cuts the shard off when any replica has the table, and fails if the catalog records the start. |

Without the call of `logSalvageProgress`, the first two old scripts detect their mutations with 50 of 50 seeds. The new check in the third
old script fails for each of the five seeds that missed the mutation. The commit that changed their timing was not
identified. The pre-votes (65e737ee) were a wrong guess for the first two.

**Test.** Each mutation is detected by 50 of 50 seeds, and each scenario passes 200 seeds without it.
