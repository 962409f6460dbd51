# TEST-03: one mutation was skipped

**Found by** a review of the weakened checks. Only 43 of 50 seeds detected `leader-ticks-during-requests`, so the Makefile skipped it.

**Cause.** The scenario sent requests every 200 µs, and left the timers to chance. From the code, a timer that fell between a deadline and the next request, or into a
registry check, gave the mutant its tick.

**Fix.** The scenario holds each timer, and releases it directly after a request, once no check is running. All 50 seeds detect the mutation, and the skip is gone.
