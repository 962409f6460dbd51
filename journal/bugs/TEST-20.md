# TEST-20: the simulator reported a catalog entry in flight as lost

**Found by** the simulator, with seed 1010186892 (profile "voters with one damaged disk"), reproduced on 8991484.

**Symptom.** "the catalog has lost entry aefe3cec407f655c/0/2 without a forced generation".

**Cause.** A race in `convergeCatalog`, 8 s after the last fault. The product lost nothing. At 33.328 s, the observation found every voter verified at entry 1.
Entry 2, which records the start of the table, was committed at 33.369 s. At 33.370 s, the check compared the copy of r1 with that entry.
All three nodes had stored their votes, and r2 and r3 had installed it. When the schedule was continued, r1 installed it within 2 ms.

**Fix.** `convergeCatalog` repeats the observation if an entry that the observer lacks was committed during it. The assertion is unchanged:
an entry that is really lost is still missing after the next observation, and fails it.

**Cost.** One more simulated second in such a schedule. The product is unchanged.

**Test.** The seed is in `TestRegressionSchedules`, which fails without the fix.
