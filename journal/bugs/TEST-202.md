# TEST-202: the oracle took empty disks for old ones

**Found by** a reading of the changes to the simulator. The allowance had been added for the stream seed 3300632330, and was wider than that needs.

| Allowance | Before | Now | Exception that it models |
| --- | --- | --- | --- |
| `hasTwoOldDisks` | An unforced epoch of one intact disk and two old *or empty* ones could replace a forced epoch that had logged only epoch starts. | Both disks must be old copies. | [Step 3](../../docs/protocol.md#3-check-that-the-registry-is-the-groups-own): a registry with only epoch starts after the journals can count as wiped. No row, and no confirmed read, is affected. |

The fault model said "No entry is lost" for two old disks, which step 3 contradicted. It now names that epoch start.

**Tests.** `TestRegressionStreamSchedules` has the seed. [TEST-203](TEST-203.md) lists the schedules that ran.
