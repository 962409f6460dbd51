# Combinations that the history check lacks

The history check has no `POPULATE`, `replace-node` or skewed clock. Short tests with a fixed order of steps cover them instead. None found a fault.

| Combination | Test | Evidence |
| --- | --- | --- |
| Wipes of the registry before `replace-node`, before and after the start of the successor, and while it is part of every quorum | `TestReplacementBesideRegistryWipesKeepsRows` | 40 runs pass on three busy cores. |
| Wipes before and after a view with `POPULATE`, and after its archives, beside a replica that has missed it | `TestPopulateBesideRegistryWipesCountsEachRowOnce` | The same |
| The clock of each replica in turn is a day ahead, and no part expires. | The simulator's scenario `ttl-beside-fast-clock` | It fails if `GetAgreedTime` returns only the leader's clock, or only that of a peer. |

**Not covered.** A wipe in the middle of one of those statements, and a forced restore beside them. No test skews the clock of a real process. By reading, the drops of parts, the expiry of rows and `MATERIALIZE TTL` all take their time from `GetAgreedTime`.
