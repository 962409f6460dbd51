# TEST-15: the runbook restored before the new ensemble answered

**Found by** the full suite beside other fault tests, at a load average above 200.

**Symptom.** In `TestRunbook/Ensemble_lost`, `lodestone restore` exited with 3, because etcd was unavailable. The registry was restored 7 s after the request.

**Cause.** The procedure ran that command as soon as it had started the coordinators. A restore waits 5 s for etcd.

**Fix.** The procedure first waits until `status` reports no problem of the coordination service. The test is unchanged.

**Reproduction.** On 3 overloaded cores, with each coordinator paused for 12 s after its start, 3 of 3 runs failed without the wait, and none with it.
