# LEAD-20: three of 200,000 schedules fail after force flags (open)

**Found by** the simulator, with the seeds from 930,000,000 on a5a85e3. None is traced to its cause or reproduced on real processes, so each can be a fault of the product or of the oracle.

| Seed | Violation |
| --- | --- |
| 930139389 | A void keeps a survivor with an insert that the voided part did not have. |
| 930166556 | After two lost journals, a wipe and `--assume-lost` of the third replica, an epoch starts from the empty history. The oracle requires the first two entries of an earlier `--from-parts`. |
| 930045026 | `--void-missing` never ends the wait for the block IDs of a missing part, while one replica has a file in salvage. No insert succeeds. |

`go test ./test/simulation -run 'TestSchedules$' -v -trace-schedule -first-seed SEED` prints the steps.

**Test.** `TestExpectedFailureOfSchedules`.
