# Does the simulator detect a removed rule?

`test/simulation/mutation_test.go` removes one rule at a time through a build overlay, runs the schedules in
seed order until the first violation, and checks that the same seed passes without the mutation.

    go test ./test/simulation -run TestMutations -v -timeout 0 -parallel 10 -mutations -schedules 7000

Measured at commit 4c79546. Seeds change with the protocol and the simulator. Of 20 mutants, 13 were killed,
1 has a violation that may be unrelated, and 6 survived, so the command fails.

| Removed rule | First seed | Violation |
| --- | --- | --- |
| `seal` | 4342 | A confirmed read is at index 55, but index 60 was acknowledged before it. |
| `verified` | 345 | An epoch adopts index 11, but index 21 is final. |
| `same-two` | 1 | A block was acknowledged with 1 durable holder. The mutant ignores the holders' gaps. |
| `refusal` | 2 | A logged attempt was refused. |
| `deduplication` | 1 | A block is in the log twice. |
| `same-batch` | 4 | Two entries were logged at one position. |
| `confirmed-leader` | 4320 | A replica detaches a part, although the history has not forked. |
| `clock-epoch` | 39 | No convergence: a staged file is never removed. This is liveness, not row loss. |
| `staged-until-expired` | 0 | No convergence: a replica is not in sync. |
| `sources-until-covered` | 1 | No convergence: a replica is not in sync. |
| `tombstone-reconciliation` | 1 | A replica detaches a part, although the history has not forked. |
| `tombstone-deduplication` | 2 | A block was acknowledged without its rows. |
| `trim-checkpointed` | 90 | A leader's trim left the registry incomplete. |
| `remove-after-sync` | 4505 | No convergence: staged files remain. Not traced to the rule; seeds 5000 to 6999 pass. |
| `claim` | none | Survived 7,000 schedules. |
| `recovering` | none | Survived 7,000 schedules. |
| `epoch-start` | none | Survived 7,000 schedules. |
| `process-id` | none | Survived 7,000 schedules. |
| `staged-while-missing` | none | Survived 7,000 schedules. |
| `salvage-cut-entries` | none | Survived 7,000 schedules. |

The runs give no evidence that the simulator covers the six surviving rules. The sample is small: each fault
profile gets a tenth of the seeds, and one mutant's 1,000 schedules cut a journal only 20 times.

## Misleading results

- A mutation changes the timing of a schedule, so it can expose an unrelated bug on a seed that passes without
  it. Before 4c79546, `remove-after-sync` failed at seed 575 (a retry was a duplicate after a partial replay)
  and `claim` at seed 3155 (a block was logged twice). Both symptoms match bugs that this commit fixed, and both
  seeds pass now. `recovering` failed at seed 4754 on an intermediate tree, and that seed passes now too.
- The first `sources-until-covered` mutant only caused a nil dereference, and the first `trim-checkpointed`
  mutant only built an invalid transaction. Both were rewritten to break the rule and nothing else.
- Without `recovering`, no schedule reaches the exit from that state. The test does not count this coverage
  failure as a kill.
