# HANG-17: An interrupted migration of a large catalog blocked the cluster

**Found by.** An independent test of the operator's tools.

**Symptom.** With a catalog of 768 KiB to 1 MiB, one kill during the upgrade from 7db1556 left every round failing with `request is too large`.

**Cause.** The write of the witness compared the whole previous value, so a round that completed an undecided entry sent it twice. Two large
statements in a row could exceed the limit in the same way.

**Fix.** The write compares only the first 1 KiB of a long value, as a range. That prefix has the round's ballot, with its random nonce.

**Cost and limits.** None found.

**Tests.** `TestLargeWitnessIsReplacedOnlyIfItMatches`, on a real etcd. It fails on 9e569eb.
