# Zones

## Problem

The cluster file knew only hosts, and `init` formed a shard from each three consecutive ones. A list that was sorted by zone, as inventories are, put whole shards into one zone, and nothing reported that.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A quorum in one zone | Refuse the file; lower the health; report it | `init` and `check-config` fail, and `status` has a notice. Processes start, because a move to other machines passes through such files. A lower health would block `status --wait` in that move. |
| Forming shards | Zones in turn; the three largest zones first | The largest first. With 2, 1, 1, 1 and 1 machines in another order, zones in turn leave two of one zone for the last shard. A property test checks that it fails only if a zone has more machines than there are shards. |
| Leaders | A rule of their own; one zone for each replica index | One zone for each index. [Preferred leaders](leader-placement.md) are already even over the indexes. With more than three zones the spread is approximate. |
| The catalog's voters | Choose them by zone | Nothing to do. A voter is a shard, and answers with any two of its nodes. |
| `cluster up` | Always zones | Only with 3 or 5 coordinators. Any other number would show a notice that the user cannot act on. |

Drills of two shards with five coordinators on four cores and tmpfs, one run each, had these longest stalls: `kill-zone` 0.79 s, `freeze-zone` 0.61 s.

Zones are not stored anywhere but in the cluster file, so no format depends on them.
