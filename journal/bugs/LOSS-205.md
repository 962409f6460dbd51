# LOSS-205: an incremental backup succeeded on a damaged base

**Found by** a model that wrote none of the code, by reading the manual.

**Cause.** It compared only the size of each object that it reused.

**Fix.** It reads the object, verifies it as a restore would, and uploads the part again if that fails. So the next backup also repairs a chain.
A checksum from the server was rejected: a directory has none, and S3 returns the stored one without reading the object.

**Cost.** An incremental backup downloads every part that it reuses, with two requests for each segment.

**Test.** `TestStatementsOnThreeShards/incremental`.
