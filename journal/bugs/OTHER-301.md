# OTHER-301: identical retries of restored inserts were refused, or kept as rejected

**Found by** a model that wrote none of the code, by sending the restored batches again.

**Queued retries.** In another cluster, with the home down, the retry got the new cluster's digest seed, and the delivery took another seed for other values.
The input is gone by then, so the delivery now compares the hashes alone, and counts the insert only if the home has all its rows. Refusing to queue would have disabled the queue of a restored table for good.
A client that constructs a collision under a reused token can so hide its own insert. Rows that were rejected before stay, and can be dropped.

**`insert_fallback_token`.** After a restore or a `DELETE`, an equal insert without a token is ambiguous, and the lookup of a fallback token was judged alike, although it finds only its own attempts. It is now marked, and exempt.
Giving it the token's origin ID was rejected, because that changes which records it finds.

**Cost.** One more lookup for such a delivery.

**Tests.** `TestQueuedRetriesInAnotherClusterAreDuplicates`, `TestStatementsOnThreeShards/fallback`.
