# WRONG-59: a partial retry loses its content ID (open)

**Found by** an independent test of the fixes. An insert with a fallback token is repeated after one of its partitions is dropped. After the drop of another, a repeat without that token doubles the first.

**Cause.** The missing partition is written under the identity of the lookup, which lacks the content ID.

No fix was attempted.

**Test.** `TestExpectedFailurePartialRetryLosesContentID`.
