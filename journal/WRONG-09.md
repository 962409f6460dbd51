# WRONG-09: one run of lodestone sql stored its standard input twice

**Found by** an independent test of the clients. With `replicated_deduplication_window = 100`, a lost response and 110 other inserts gave 6 rows for 3.

**Cause.** A table with a window identified the insert by its content alone, and ignored `insert_fallback_token`.

**Fix.** The insert keeps its content as the block ID, and gets a hash of the token and the input as its alias. Each attempt first looks that up without regard
to the window. A plain token would store input that the user sends again within the window. An unlimited window for retries would discard a new insert that
equals an old one.

**Cost.** One more request to the leader. The alias is no longer the hash of the input alone, so a second run across `ADD COLUMN` or `DROP COLUMN` is recognized
only as on 9e569eb. The lookup asks one shard, so it can miss if the window passes and a dropped column also changes the shard.

**Test.** `TestFallbackTokenOutlastsWindow`.
`TestExpectedFailuresOfRetryAfterDropColumn` shows the lookup that misses.
