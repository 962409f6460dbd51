# Recognizing a snapshot restore of etcd

## Problem

An old disk and a registry that was rolled back to the same moment confirmed each other, and the shard resumed without saved rows. A plain
restart with one replica down looks the same, and must need no operator. So a node has to tell a restored etcd from a restarted one,
also when `etcdutl snapshot restore` was run on an existing etcd.

## Options

| Signal | Outcome |
| --- | --- |
| etcd's cluster or member ID | Both hash the peer URLs and the token, so a restore keeps them. |
| A lease, a key's revision or version | All are in the snapshot. |
| A marker written by `lodestone coordinator restore-snapshot` | It misses `etcdutl`. |
| The Raft term or index alone | A restore resets both, but elections and ordinary writes regain them. |
| **The Raft index minus the revision** | Chosen. An entry advances the revision by at most one, so only a restore lowers it, and a revision bump lowers it further. |

A key holds a random lineage and a lower bound of that offset. In etcd 3.7.4, `Status` reads the revision before the commit index, and the
commit index rises before an entry is applied, so one response never understates the offset. The bound takes the index from `Status` and the
revision from a later linearizable read, so it never overstates it. A status that is older than the key is discarded.

A restored etcd regains the offset by one for each entry without a write: a restart, an election, a failed transaction. The margin is the Raft
index at which the bound was taken, plus the revisions from then to the snapshot. In a new etcd that is about ten, so the node first pads
the log to 1,024 entries with deletions of an absent key.

## What failed

The first version padded while the old key was still stored. The padding regained the offset, and the old lineage matched again; the test with
concurrent readers found it. The key is now erased first, and a check reads the status before the key.

Periodic reads were to skip the status call. They make it, because a check also keeps a restored etcd from regaining the margin unnoticed.

## Measurements

Time until all stores have a lineage, with five members and all stores sharing three cores of a busy machine:

| Stores | Unchanged key | After a wipe | New etcd, 16 padding requests at once | The same, 128 divided among the shards (chosen) |
| --- | --- | --- | --- | --- |
| 3 | 2 to 3 ms | 9 to 15 ms | 507, 517 ms | 167, 257 ms |
| 120 | 21 to 46 ms | 47 to 105 ms | 326, 460 ms | 377, 508 ms (still 16 each) |

A restored etcd needs the same padding as a new one. With three members, the lineage stayed the same while each in turn was killed and
replaced, and two restores of one snapshot gave two new ones.

## What it misses

- A rollback of the data directories of all members, which rewinds the Raft log too.
- A restored etcd that logs more entries without a write than the margin before any node checks. The padding of a second Lodestone cluster on the same
  etcd counts, which matters only if the snapshot has at most a few thousand revisions after the key.
