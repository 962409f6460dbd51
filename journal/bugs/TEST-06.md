# TEST-06: three mutations were loosened, and a needed election rule was removed

**Found by** a review of bc49d84 and ae6e74a, which changed four mutations after they had failed CI.

**Cause.** In each scenario a second mechanism had come to hide the removal of the guard. The mutation was changed, where a scenario without that mechanism was needed.

| Mutation | It was changed to | What hid it | New scenario |
| --- | --- | --- | --- |
| `clock-epoch` | remove two guards | The later epoch was forced, so it prevailed without the clock. | `epoch-returns-after-old-disks` forces no epoch. |
| `forced-epoch-prevails` | accept a hang | The abandoned branch did not know the new disk of r1, so the mutant waited. | `higher-epoch-returns-to-same-disks` keeps the disk IDs. |
| `no-merge-before-inspection` | remove two guards | Since format 2, a history from part files is also uncertain, which stops merges too ([LEAD-21](LEAD-21.md)). | `from-parts-of-format-1-after-drop` |
| `verified-replicas-prevail` | nothing: it was deleted with its rule | The oracle lets a higher forced epoch lack entries, and salvage returned the rows before the final check. | `higher-forced-epoch-returns-after-merge` reads before salvage. |

**Fix.** Each mutation removes one guard and needs a safety violation, which 300 of 300 seeds show. The earlier scenarios still run.
The rule that two `verified` replicas prevail over a higher forced epoch ([WRONG-30](WRONG-30.md)) is back. Without it, the abandoned branch replaces the live one without an operator,
and a confirmed read lacks saved rows. In this scenario salvage returns them later.

**Failed attempt.** A check of the rows after salvage detected the removal of that rule for 0 of 50 seeds.

**Limit.** The simulator cannot run format 1, and this build always sets `IsUncertain` in a history that needs inspection. The third scenario therefore clears the field in the leader's manifest for one `OPTIMIZE`.
