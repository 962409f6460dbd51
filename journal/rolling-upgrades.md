# A cluster format version

## Problem

The upgrade to 76083bc needed a full stop of 120 nodes, which causes the backlog that the product exists to drain. Its readers stop at an unknown stored field,
and its peers ignore an unknown field of a call. So a new build could neither write a new field beside it, nor tell that a peer had skipped part of a request.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Who knows the version? | Each group logs it in a `Change`, as first proposed; or each node has one | The node. Once every directory excludes the old build, "new fields are safe" is a fact about the cluster that no fork can undo. A logged version would have to be logged again after each fork, and an election without a table could not read it. The price is a rule for authors: the effect of an entry follows from the entry alone. |
| Where is it stored? | The catalog only; the catalog and `identity.json` | Both. Groups start before the catalog is read, and `--abandon-ddl` can give up the entry. A forced generation repeats the version of the node that forces it. |
| What keeps a lost node of the old build out? | Its own stop at the first unknown field; a refused handshake | The handshake, and a check at each call on an open connection. Its stop covers stored values, but it would still answer a query whose new fields it ignores. |
| Is an unfinalized cluster `DEGRADED`? | Yes; a line in `status` | The line. A rolling restart waits for `HEALTHY` between two nodes, so it would never end. |
| Is a cluster that migrates from format 1 finalized? | At once; by the command | By the command, so that all upgrades end with the same step. |
| The list of CBOR keys | Constants in one Go file; a page that a test compares with the struct tags | The page. Tags cannot refer to constants. The test also finds a key that a struct shares with an embedded one, and a retired key that returns. |

Finalization checks every node before it changes any. Without that step, a single old node would leave the others unable to roll back.

## Check

`TestRollingUpgradeKeepsPromises` rolls back every process, and not only one: a single old follower never reads the checkpoint or the part of a new leader
unless a wipe or a fetch happens to involve it. Its first run took 48 s, with 6,003 insert attempts, 18 upgrades, 9 rollbacks, 3 wipes and no violation.
`go run ./test/history/cmd/history -upgrade-from EXECUTABLE` adds random faults while the builds are mixed.

The fixture `version3.zip` was written by 76083bc before any other change.
