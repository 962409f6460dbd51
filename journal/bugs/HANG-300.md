# HANG-300: queries with long IN lists stop inserts

**Found by** a model that wrote none of the code, as a tester, on real processes under load. **Open.**

**How it shows.** Three nodes have one core each. 52 queries a second with a list of 10,000 numbers reduced 20 inserts a second to 0.1, and no query got code 202. Inserts recovered within 8 s of the end.

**Cause.** Parsing, analysis and the compilation of filters hold no slot of the scheduler, and were 83% of the profile. Admission (`scheduler/overload.go`) counts only waiting scans.

**Options, not built.** Take a slot for the preparation of a large statement, and count its wait in the admission.

**Test.** `TestExpectedFailureLongListIsCompiledWithoutSlot` runs such a query on a scheduler without slots. It does not cover the parser.
