# HANG-300: queries with long IN lists stop inserts

**Found by** a model that wrote none of the code, as a tester, on real processes under load.

**How it shows.** Three nodes have one core each. 52 queries a second with a list of 10,000 numbers reduced 20 inserts a second to 0.1, and no query got code 202. Inserts recovered within 8 s of the end.

**Cause.** Parsing, analysis and the compilation of filters held no slot of the scheduler, and were 83% of the profile. Admission (`scheduler/overload.go`) counted only waiting scans.

**Fix.** All three hold a slot, after [the query's admission and start](../query-overload.md). A query above 4 KiB is refused before it is parsed. At three times the capacity the same script now saves 19.9 of 20 inserts a second. The list is as slow to compile as before, about 0.2 s.

**Tests.** `TestEveryStageOfQueryNeedsSlot`, `TestCoordinatorRefusesBeforeFanOut`.
