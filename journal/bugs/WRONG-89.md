# WRONG-89: a load doubled the retry of the second of two equal inserts from before the upgrade

**Found by** an independent test of the operator's tools. 9e569eb saved two distinct equal inserts without a token. After the upgrade, a `FREEZE` and a drop,
the second was retried within its window. A load with `allow_non_empty_tables = 1` then left three copies.

**Cause.** Only its generation identifies an insert without an origin ID. The drop had freed both, so the retry took generation 0. The load renumbered the first insert,
and found no rows under the generation of the second.

**Fix.** The retry of a removed attempt without an origin ID takes at least the generation of that attempt. Every generation above the next unused one is free.
Inserts with an origin ID or a token, and retries of generation 0, get the same verdicts as before.

**Cost.** No format or message changes. A retry that an earlier build saved keeps its generation.

**Test.** `TestLoadFindsRetryOfSecondGenerationWithoutOrigin` fails without the fix.
