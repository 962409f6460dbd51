# WRONG-98: a salvage doubled a retry with a fallback token

**Found by** an independent test of recovery. Inserts with an `insert_fallback_token` omitted a `DEFAULT timezone()` column. A forced restore lost them, the column was dropped,
the same bytes were retried, and the holder returned. The table had 34 rows for 24.

**Cause.** With a volatile default the token is the only block ID. After the drop, the retry is stored under its content, its bytes and a request ID of the token and the bytes.
It looks up the token's ID ([WRONG-81](WRONG-81.md)), but the record of the first attempt named no ID of the retry.

**Fix.** The first attempt stores that request ID, in a field that was zero. It is not indexed, and only a salvage reads it. After the drop of a column, the salvage looks it up in every
shard, as it does an alias ([WRONG-07](WRONG-07.md)). It omits an insert that it finds, and keeps the file as `salvage-equal`. The reservation roles now also order such a
retry and a concurrent salvage within one shard. No format has changed.

**Cost.** That salvage waits for every shard. A node's first insert with a fallback token after a change of the leader repeats its lookups, if the table has a dropped column. Neither was measured.

**Left.** A retry with other bytes has another request ID, and an attempt from before the upgrade has stored none. Their records cannot yield an ID of the retry: each derives from a whole
128-bit hash of the values or the input, and the record has 64 bits of each. An ID of the token alone in the retry would be a fourth one, and so needs another part format. That was not tried.

**Tests.** `TestSalvageDoesNotDoubleRetryWithFallbackToken` and `TestSalvageBetweenLookupAndCommitDoesNotDoubleFallbackRetry` fail without the fix.
`TestSalvageReplaysEqualInsertWithOtherFallbackToken` guards against a loss. `TestExpectedFailureSalvageDoublesFallbackRetryWithOtherBytes` shows the first case that is left. The second is known from reading.
