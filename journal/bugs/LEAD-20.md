# LEAD-20: three of 200,000 schedules failed after force flags

**Found by** the simulator, with the seeds from 930,000,000 on a5a85e3. They were traced on 46cb31c.

| Seed | Violation | Cause |
| --- | --- | --- |
| 930139389 | A void keeps a survivor with an insert that the voided part did not have. | [WRONG-49](WRONG-49.md) |
| 930045026 | `--void-missing` never ends the wait for the block IDs of a missing part. | [HANG-28](HANG-28.md) |
| 930166556 | An epoch starts from the empty history, after an earlier `--from-parts`. | The oracle |

In the third, the catalog never recorded the start of the group, so no insert was ever accepted. `--from-parts --void-missing` had derived a history from no file at all.
Two empty disks then started the group as new, which it was. The oracle allows that for a history without an insert or adopted files, but took
every derived history for one with adopted files. It now checks whether a file was adopted.

**Test.** `TestRegressionSchedules` requires the three seeds to pass. A change of the protocol or the simulator can alter their schedules, so the two bugs also have scenarios.
