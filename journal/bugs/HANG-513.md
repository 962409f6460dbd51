# HANG-513: A restored table refused all inserts while the status was healthy

**Found by** a model that wrote none of the code, by following the manual on real processes.

**How it showed.** The manual's steps to complete an erasure removed the record of a delete that a restored table still compared with new rows. After the next restart of a node, its inserts got code 242, and the status was `HEALTHY`.

**Cause.** The steps did not end that check, and nothing reported the failure.

**Fix.** The steps end the check first. The status is `DEGRADED` from the failure of an insert, and names the statement that ends it. The refusal stays, because the table cannot tell which rows the record would match.

**What remains.** A rule that removes objects by age removes such a record too, and nothing warns before a node needs it.

**Test.** `TestRemovalOfObjectsByAge`.
