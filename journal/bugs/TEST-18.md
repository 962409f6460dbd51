# TEST-18: a restarted peer server found its port in use

**Found by** a run of the unit tests under the race detector, with several copies on one busy core. `TestRestoreRunsOnNodeThatReachesAbsentVoter` failed in 3 of 92 runs
with "address already in use". Every test that calls `RestartNode` had that risk.

**Cause.** Two goroutines closed the listener. The first call ends `Accept` before it releases the port, and the second returns at once. `peer.Server.Close` waited only for the second.

**Fix.** One goroutine closes the listener, and `Close` waits for it. A first version with `sync.Once` hung the test, because a wait for a mutex stops the clock of `synctest`.

**Cost.** One idle goroutine for each listener.

**Test.** `TestServerCloseWaitsForReleaseOfPort` failed in 20 of 20 runs without the fix. The test that showed it passed 80 of 80 such runs with the fix.
