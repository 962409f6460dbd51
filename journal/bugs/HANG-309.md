# HANG-309: brief throttling restarted the upload of a whole shard

**Found by** a model that wrote none of the code, with a model of S3 that refused every 200th request. A backup of 300 parts never ended. A lost response to a completion failed it, and a cancelled one left its pieces.

**Cause.** The SDK made three attempts, none for 429, and the only other retry began the shard in an empty directory. `NoSuchUpload` counted as permanent. The abort used the cancelled context.

**Fix.** The SDK repeats each request up to 40 times, with a delay that doubles, and without its quota of retries. An upload that the server has forgotten begins again, a broken download continues at its offset, and the abort has its own timeout.
Repeating only whole objects was rejected on paper: a part of 5 GB has 600 requests, so at one failure in 200 it would finish in one attempt of 20.

**Cost.** A destination that refuses connections fails a `BACKUP` after 2 minutes, and a `DELETE` after 10 s, instead of a few seconds. The error has the last failure.

**Test.** `TestS3Faults`. With one request in 20 refused, it requires under 10% of repeated uploads.
