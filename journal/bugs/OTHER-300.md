# OTHER-300: An insert into a Null table with two views is never queued

- **Found by:** Two models that wrote none of the code, by scripts with a dead shard.
- **How it showed:** Most inserts got code 285. With one view, the answer lacked `X-Lodestone-Queued`.
- **Cause:** The check that no view has the token with other values needed the home of each.
- **Fix:** That check bypasses a home exactly where the write would, and then asks the replicas that answer. The result says that a view was queued.
- **Cost:** None.
- **Test:** `TestViewsOfNullTableAreQueued` (`test/queue`)
