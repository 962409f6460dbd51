# Added shards and replaced nodes

## Problem

A table kept the shards of its creation, because a token's hash modulo that count is the shard that remembers it. A new node needed a new cluster file on
every machine and a rolling restart. A replacement at another address needed the same files and a reload, and the old node could end its successor by starting.

## Tokens

| Option | Verdict |
| --- | --- |
| Tokens never move | Safe, but loaders with tokens would never use an added shard. |
| Move rows and their block IDs | Two logs that fork separately would have to agree, and queries would count a moving part twice, as in ClickHouse. |
| Record each token's shard | A fact about one shard in the log of another. The placement of 4651145 had seven faults of that kind. |
| **Jump hash, and a lookup in the former homes** | Chosen. The homes follow from the catalog alone. |

The first design had two entries: a fence, and a start once all three replicas of every old shard had applied it. That keeps a fork from losing an insert whose token
then moves. But moved tokens would be refused for as long as any replica was down between the two. One entry has no such state. A fork can then lose such
an insert, and salvage holds it as `moved`, which it had to do anyway for a disk that returns later. The second entry became the existing record that a group has started.

That design also answered a partly dropped insert with code 36. Completing it in the former home is safe, because a shard with live rows of a token has never called it absent.
It keeps "drop the partition and run the loader again" working. Expired rows are no such proof: the memory of them ends with a window, and a new leader's clock can be
slightly behind. So an insert that has partly expired and was otherwise dropped is refused.

It also refused every backup with a moved token, which is every backup of old rows. A load now asks the other homes, with the roles that salvage already had for changed columns.

| Wrong guess | Found by | Correction |
| --- | --- | --- |
| After the fence, "absent" needs no confirmation. | Reading: `ATTACH BACKUP` and an operator's replay can return the token, and a deposed leader does not know. | One confirmed read after the lookup |
| The fence suffices for queries. | Reading: an added shard can log its table, and acknowledge an insert, before any old shard has the fence. | Its start waits for one original shard. |
| Only stale reads can count a reload twice. | Reading: a confirmed query can read the former home before a drop, and the present one after the retry. | Plans carry the last drop, and the lookup has an exact version, so the present home logs that drop first. |
| Salvage can hold every insert in a former home. | Reading: inserts with `insert_shard_id`, such as archives, would be held after every fork. | Only those from before the move, or not written whole |
| A lookup makes an operator's replay safe. | Writing the oracle's exceptions: the added shard can have lost the retry in a fork, and salvage it later. | The replay is refused until that shard has all its replicas and no salvage. [A replaced disk that returns later](queue-order-and-forced-restores.md#a-moved-token-counted-twice) is held. |
| A repeat always has the duplicate header. | Tests on one core, where a slow shard's inserts can be queued | The tests count rows. |
| A node can exit when its own catalog retires its address. | Reading: a node at a reused address can have only the first of two records. | Only the refusal of a peer in its shard ends it. |

## Nodes

| Option | Verdict |
| --- | --- |
| A reload that also adds shards | Needs the file on every machine first. A node that was down returns without it. |
| A list that nodes exchange | A second history to keep through wipes and old disks |
| **Records in the catalog** | Chosen. It is on every disk, and orders a shard before the first table that uses it. |

The command does not record new nodes: a mistyped host would then be a shard that cannot be removed. The shard's first node does, once all three answer.
The file still decides any address that was not retired, so moves and clones work as before.

A replacement turns an absent, intact disk into an empty one, which is the state of [LOSS-18](bugs/LOSS-18.md). The command therefore requires two verified replicas with every row.
The successor registers under its own key in etcd, because the old process knows nothing of it, and would supersede it.

## Measurements

One machine, 18 nodes and 3 coordinators on 3 cores beside other work. Eight clients sent inserts with new tokens, alternately to a table that had grown from 4 to 6 shards and to one
created with 6. The figures are the CPU time of all processes for each insert, in three runs.

| Rows of an insert | Grown | Created with 6 |
| --- | --- | --- |
| 10 | 9.0, 7.6, 9.3 ms | 7.9, 7.2, 7.5 ms |
| 50,000 | 30.7, 29.0, 32.5 ms | 26.8, 27.7, 27.3 ms |

So the lookups of a third of the tokens cost 5% to 24%. Each is three calls: a reservation, its release and a confirmed read. One call could replace them, and a former home whose
older rows have all gone could be skipped. Neither is built. The six new nodes had joined 0.8 s after `add-nodes`, and the statement took 0.16 s.

The simulator passed 3,000 growing schedules with 6,710 added shards and 1,688 forks at the first attempt, so eight mutations check that its oracle can fail. Three were not detected at first, through faults of the
scenarios and a fence that was set twice. The simulated catalog never gives up a growth; `TestAbandonedGrowthKeepsAndReportsRows` covers that on real processes.
