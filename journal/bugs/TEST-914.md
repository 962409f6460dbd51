# TEST-914: The test of a throttled piece counted a correct retry

**Found by** two runs of `test/backups` on four loaded cores.

**How it showed.** `TestS3Faults/throttled_piece` failed with "the first piece was sent 2 times".

**Cause.** The S3 server of the test, which has just started, can answer a first attempt with status 500. A log of its responses showed that in 1 of 8 concurrent runs, for the second piece. The client then has to repeat that piece.

**Fix.** The test does not count an attempt that the server itself has answered with status 500. Every other repetition of the first piece still fails it.

**Test.** `TestS3Faults/throttled_piece`.
