# The leads of a test at the limits

A test of v0.4 at its limits left these untraced.

| Lead | Outcome |
| --- | --- |
| A row of 200 MiB in the sort key exceeds the node's memory. | [Reproduced, and refused](limit-leads-memory.md) |
| A large insert with `priority=1` gets code 202 beside busy queries. | Reproduced and fixed: [HANG-793](bugs/HANG-793.md) |
| 4,000 idle tables keep a coordinator busy. | [Reproduced and fixed](limit-leads-catalog.md#idle-tables) |
| The rebuild of 200,000 partitions does not end, and the TTL drops no part beside a delete. | Fixed: [HANG-810](bugs/HANG-810.md), [HANG-760](bugs/HANG-760.md) |
| A definition can never be logged. | [Reproduced and fixed](limit-leads-catalog.md#the-size-of-a-logged-definition) |
| 24 shards on 8 cores resume writes 47 s after a rollback. | Not reproduced, also not with v0.4. See below. |
| Kafka and backups at their limits, and a stalled disk at the peak | Not tried |

The drill ran 24 shards on 8 cores with a rollback, three times for each build, alternately. The rows were verified. These are the seconds until writes resumed.

| Load | 81409328 | 9f06c7a0 |
| --- | --- | --- |
| Light | 2.3 to 5.2 | 2.5 to 3.3 |
| TLS, and the default live load | 6.1 to 15.2 | 7.7 to 10.2 |
