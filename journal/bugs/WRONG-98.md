# WRONG-98: a salvage doubled a retry with a fallback token

**Found by** an independent test of recovery. Inserts with an `insert_fallback_token` omitted a `DEFAULT timezone()` column. A forced restore lost them, the column was dropped,
the same bytes were retried, and the holder returned. The table had 34 rows for 24.

**Cause.** With a volatile default the token is the only block ID. After the drop, the retry is stored under its content, its bytes and a request ID of the token and the bytes.
It looks up the token's ID ([WRONG-81](WRONG-81.md)), but the record of the first attempt named no ID of the retry.

**Fix.** The record had 64 bits each of the hashes of the values and the input. The first attempt now stores their other halves, in a field that was zero, so no format has changed.
After the drop of a column, a salvage derives the request ID and the content ID, and looks them up in every shard, as it does an alias ([WRONG-07](WRONG-07.md)).
The content ID counts only for an insert with the same token. The salvage omits an insert that it finds, and keeps the file as `salvage-equal`. The reservation roles now also order such a
retry and a concurrent salvage within one shard.

A first version stored only the request ID, and so missed a retry with other bytes. In a second, the lookup of a content ID released the salvage's own ticket
if that had an equal insert, and the salvage never ended.

**Cost.** That salvage waits for every shard. A node's first insert with a fallback token after a change of the leader repeats its lookups, if the table has a dropped column. Neither was measured.

**Left.** A retry with other bytes also has another content ID if it skips a field, or a default such as `currentUser()` enters that ID. The first attempt cannot know those.
An attempt from before the upgrade has stored only half of each hash. An ID of the token alone in the retry would be a fourth one, and so needs another part format. That was not tried.

**Tests.** `TestSalvageDoesNotDoubleRetryWithFallbackToken`, `TestSalvageBetweenLookupAndCommitDoesNotDoubleFallbackRetry` and `TestSalvageDoesNotDoubleFallbackRetryWithOtherBytes` fail without the fix.
`TestSalvageReplaysEqualInsertWithOtherFallbackToken` and `TestSalvageReplaysEqualInsertsBesideFallbackRetry` guard against a loss.
`TestExpectedFailureSalvageDoublesFallbackRetryWithOtherBytesAndUserDefault` shows one case that is left. The others are known from reading.
