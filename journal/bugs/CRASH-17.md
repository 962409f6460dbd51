# CRASH-17: very long rows of arrays exceeded the memory limit

**Found by** an independent test of the clients. 16 concurrent CSV rows of 20 MB with decimal arrays took a node of 2,048 MiB to 3,973.

**Cause.** The arrays of a row were charged only at its end.

**Fix.** The text and JSON parsers reserve the size of the batch after every 4,096 elements. With 16 threads, the peak of that case fell from 2,658 to 1,824 MiB (one run each).

**Failed attempt.** With only that change, all 16 inserts were refused, because each refused one stayed charged while the others grew. A refusal now releases the charge of its batch.

**Cost.** 10 of those 16 inserts succeeded at the first attempt, and 14 before. The others get the retryable code 202.

**Tests.** `TestElementsAreReservedBeforeTheirRowEnds` and `TestRefusedBatchDoesNotFailOtherInsert`.
