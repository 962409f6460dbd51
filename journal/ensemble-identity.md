# Each ensemble has its own identity

## Problem

etcd derives the cluster ID and the member IDs from the peer URLs and a token, which was the cluster's name. A member of an earlier ensemble that was paused,
partitioned or remounted therefore joined the next one with an unrelated log ([HANG-45](bugs/HANG-45.md)). A random token had been rejected, because founders that choose differently never form a quorum.

## Design

| Question | Answer |
| --- | --- |
| Who chooses the token? | Of a majority of empty members, the one with the lowest URL. The others take it from a header of its peer port. With a founder of 76083bc, all use the cluster's name. |
| And for a snapshot? | The token is the file's SHA-256, because the members restore it without contact. Members with different files no longer form one ensemble with different keys. |
| If two choose differently? | A member without a leader asks its peers twice a second. If a majority run other ensembles that list its address, its own can have no quorum. It sets its log aside, and continues as an empty member. |
| An old member? | The same rule. Until it applies, etcd rejects its messages. |
| A late member whose witness is down ([HANG-27](bugs/HANG-27.md))? | After 10 s, the member with a log founds a new ensemble from its own database, and the late one joins that. If the late one had in fact run and lost its disk, writes can be missing. The nodes handle that as any restore of a snapshot. |

The objection to a random token had assumed that a founder keeps its log. One that never had a quorum has nothing to keep.

## Rejected

- **A new ensemble of one member, which the others join.** It has a quorum alone, beside a majority that can still form the old one.
- **Restoring a snapshot at the first start, with an agreed token.** It would also separate two restores of one file, but needs a third kind of directory. The check of client URLs at the start still covers that case, and ensembles from etcdutl or 76083bc, except for a member that is paused or remounted.
- **Asking the peers' cluster files whether a coordinator is retired.** A moved one starts before they have the new file. An unlisted member now refuses to add itself while a listed one runs at an address that its file lacks.

## Side effects

The process now holds its peer port from start to end, and answers on it during etcd's bootstrap. That removed the cause of the [staggered start](coordinator-start.md), and the stagger with it.
A foreign log is now renamed before the membership changes, so a crash in between leaves an ordinary empty member.
