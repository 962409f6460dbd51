# The insert queue is off unless a table asks for it

## Problem

The queue acknowledged a token that its home had with other values ([LOSS-201](bugs/LOSS-201.md)). No option below was measured: the choice is about correctness.

| Option | Verdict |
| --- | --- |
| Ask the live replicas of the home, and keep the default | It only narrows the fault: with the whole shard down, nothing knows the token. |
| Store a conflicting insert beside the first | The delivery cannot tell it from a retry that the home would have refused, such as one with moved partitions, and would double those. |
| Copy each shard's tokens to another | A second write for every insert, and the copy is behind exactly when it matters. |
| **A setting that declares that no token is reused, and ask the live replicas too** | Chosen |

## Setting and unsetting it

The setting says whether new inserts are queued. Reads and DDL need another fact, whether any can exist, which `schema.QueueState` stores.

| Option | Verdict |
| --- | --- |
| Let every table look for queued inserts | A default table would need all shards for a read of one, and for `ADD COLUMN`. |
| Enable it in one entry | The other shards would queue for a shard that is cut off, which would answer `read_scope = 'replica'` without asking them. |
| **Log the state in every shard, and then the setting. Reverse that to disable it.** | Chosen. Enabling needs every shard, so it cannot help in an outage that has begun. |

A table of v0.4 has no state, which means that it can have queued inserts unless its setting is 0. So `insert_queue = 1` needs no new field, and both releases accept it before the upgrade.

## Asking the home

A node asks only the replicas that have answered its last probe, or a frozen shard would add a timeout to each insert. The replica compares the values:
the existing call that only finds a record would also have stopped the true retry whose answer was lost with the quorum, which is the common case.
