# Planning took memory beyond every limit

**Found by** an independent test of resource limits.

**Symptom.** One SELECT took a node past 4 GiB at any `max_memory_usage`: with 9,000 uses of a parameter of 900 kB, or with 400 empty scalar subqueries of `FixedString(16000000)`.

**Cause.** Each use parsed and printed the parameter again, and its text went into the column name. The default value of an empty subquery was not counted.

**Fix.** A parameter is parsed once. The planner reserves its value, column names, those defaults, the columns of each source and the copies of `WITH` clauses before it allocates them.
The encoded sets of a finished read are dropped, where each branch of a union kept its own.

**Cost.** A plan counts for more against `max_memory_usage`.

**Test.** Five cases of `TestPlanningObservesMemoryLimit` fail without the fix.
