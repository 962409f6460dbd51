# LOSS-304: BACKUP took S3's 409 for a written object

**Found by** a model that wrote none of the code, by comparing the code with the documentation of `PutObject`, and with a model of S3. The backup succeeded without `parts.json`.

**Cause.** The library maps 409 and 412 to one error, and the upload took that for the repeat of a write whose response was lost.

**Fix.** 409 is retried. After 412, the object is read back and compared, in the one function that writes them all. A backup that the bug has left gets code 605, as a base too.

**Cost.** One read after a refused write.

**Test.** `TestS3Faults/conflicts`.
