# A copy never passes for the original

## Problem

Four known issues had one cause: the registry was trusted more than it could prove ([LOSS-65](bugs/LOSS-65.md), [LOSS-20](bugs/LOSS-20.md), [LOSS-19](bugs/LOSS-19.md), [WRONG-101](bugs/WRONG-101.md)).
Each had been left open because its refusal also hits a harmless history. On real processes of 76083bc, copies of three data directories were started on other ports beside
the original, on the same etcd. All three original nodes exited with code 3, and the clone's `TRUNCATE` succeeded under the original's keys.

## What tells a copy from the original

| Candidate | Outcome |
| --- | --- |
| Cluster ID, disk ID, table UUID | A copy has them all. |
| Resolved IP address | A container changes it at each start, and that is no move. |
| Host name or machine ID of the operating system | The same, and a clone on the same host shares them. |
| Path or inode of the directory | A new mount point would need a command. It adds little: two processes with one address cannot both be reached. |
| A key in etcd | No start may wait for etcd, and a wipe deletes the key. |
| **Host and peer port in the cluster file** | Chosen. A clone that runs beside the original has to change one of them. |

The record is a file of its own, because 76083bc refuses an unknown field of `identity.json`. Coordinators have it too: their log lists the original's peers.

A clone needs another ID and another key prefix. A new `cluster_name` would break `ON CLUSTER` and stored `Distributed` tables. A command that rewrites the cluster file
would lose its comments, and has to agree across machines. One key, `clone_id`, changes both, so half a clone cannot be configured.

The address misses a clone with the original's host names in another network, and a copy of a directory that has no record yet. The next rule covers their rows.

## Entries that no disk knows

The wait for a registry with a committed epoch that no journal has reached now ignores the stamp, absent replicas and `--assume-lost`. Only `--adopt-registry` ends it.
An untouched registry that is ahead only by epoch starts stays current, or each crash of a candidate would need an operator in `manual` mode.
**Cost:** two lost disks need the flag if the third has missed an epoch.

The catalog completes an entry from its witness only if a disk has reached that ballot. **Rejected on paper:** to skip such an entry when the disks have promised later ballots, or are verified.
A round plans again with its own promises, which are always later. It would skip an entry that an old disk has forgotten, or complete the foreign one.

## The Raft term

Two voters now suffice only at the stamp's term. An idle group never writes, so after any election of etcd, every later restart beside a dead node would have waited.
Leaders and the catalog therefore renew the stamp: one write for each group and election.

| Renewal | Outcome |
| --- | --- |
| A new epoch after each election of etcd | Safe, but an overloaded etcd would cause an election in every group. Not built. |
| At the next read of all keys | The first version. That takes up to 10 minutes for a large registry. |
| At the next check, by the leader alone | A leader that was paused across a rollback would vouch for it. |
| **At the next check, after a `verified` follower has answered** | Chosen |

A new process counts toward a commit only once it is confirmed, and at another term the leader leaves that to an election. The simulator's oracle has lost two exceptions:
the fork beside an old disk after a silent rollback, and the fork of a revived leader.

A restored external etcd can regain its term, so there one replica must be `verified`. Its node has watched the revision. The same rule for the embedded etcd would
have made every restart of two nodes wait for the third.

**Still outside the model:** an image of etcd's memory keeps the term.

## Dropped tables

| Option | Outcome |
| --- | --- |
| Rewrite every drop marker after a wipe | Unbounded writes in each restore |
| List the live tables in the witness | A new stored field, which must wait for the format version |
| **Refuse the stale read if the witness names an entry that the node lacks** | Chosen. No stored change, and the markers are gone. |

It also refuses a node that has missed unrelated DDL while only that table's keys are wiped. Between a wipe and the repair of the witness, the read is still answered, and marked stale.

## etcd's catch-up entries

In etcd 3.7.5, `snapshotIfNeededAndCompactRaftLog` trims the log in memory to `SnapshotCatchUpEntries` after every 100 entries. The default of 5,000 is 0.6 s at 8,000 transactions a second,
and a member that is further behind receives the whole database. The coordinators keep 40,000. The gain and the memory were not measured.
