# TEST-722: the count of probes depended on one tick

**Found by** a run of all tests on a machine that lost half of its time. `TestStalledMemberGetsFewProbes` counted three probes in place of four.

**Cause.** The test's probes move no byte, so the check ends for silence at tick 50. The fourth probe is due at tick 49, or later if one answer comes a tick late.

**Fix.** The test accepts three or four. Its purpose is the upper bound, which is unchanged. Nobody else has checked that.
