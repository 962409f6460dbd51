# HANG-775: thousands of tables elected no leader after a restart

**Found by** a model that measured [the cost of 4,000 idle tables](../limit-leads-catalog.md), on real processes.

**How it showed.** All three nodes of a shard restarted with about 0.6 of a core each. After 100 s no table had a leader on the node that was asked. They got leaders after 210 s, when the nodes got a core each.

**Cause.** A candidate repeats its pre-vote in each tick of 100 ms, and each is answered with a report. With 4,000 candidates the nodes spent their time on those messages.
By reading, the answers then come after the end of their round, or exceed the outbox of 4,096 messages.

**Fix.** Once a pre-vote has timed out, the request is repeated only after 0.5 ms for each group of the cluster. Up to 200 groups that changes nothing.

| Restart of three nodes with 4,000 tables on two shared cores, in alternation | Writable tables |
| --- | --- |
| Before | 221 after 80 s; 497 after 134 s |
| After | All after 32, 41 and 41 s |

**Cost.** In a cluster of thousands of groups, a lost request of a repeated pre-vote delays the election by up to 2.4 s, and not by 100 ms. No limit on concurrent campaigns was built, so more tables or less CPU time can still prolong a restart.

**Test.** `TestManyGroupsRepeatVoteRequestsRarely`.
