# TEST-07: two races in the test harness

**Found by** runs of the whole suite on a loaded machine.

| Cause | Fix |
| --- | --- |
| `Process.Pause` returned after sending SIGSTOP. The threads stop later, so a "paused" node could still answer. | On Linux it waits until `waitid` reports the stop. |
| `peertest` released an ephemeral port while a node was down. Another socket could take it before the restart. | A bound socket that does not listen holds the port for the whole test. |

**Test.** `TestPauseReturnsAfterProcessHasStopped`. The port reservation has none of its own.
