# WRONG-09: one run of lodestone sql stored its standard input twice

**Found by** an independent test of the clients. With `replicated_deduplication_window = 100`, a lost response and 110 other inserts gave 6 rows for 3.

**Cause.** A table with a window identified the insert by its content alone, and ignored `insert_fallback_token`.

**Fix.** The insert keeps its content as the block ID, and gets a hash of the token and the input as a third ID. Each attempt first looks that up without regard
to the window. A plain token would store input that the user sends again within the window. An unlimited window for retries would discard a new insert that
equals an old one.

**Cost.** One more request to the leader. If a change of the columns can have changed the shard, a retry asks every shard. `lodestone sql` exempts its first attempt by `insert_is_first_attempt`.

**Test.** `TestFallbackTokenOutlastsWindow`.
`TestRetryCountsOnceAfterDropColumn` covers the other shard.
