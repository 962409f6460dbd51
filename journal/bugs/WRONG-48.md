# WRONG-48: a retry was doubled after the drop of a session default that reads a column

**Found by** an independent test of the fix of [WRONG-45](WRONG-45.md). A row without a token omitted `origin DEFAULT concat(currentUser(), toString(id))`.
After `DROP COLUMN origin`, the same bytes were stored again.

**Cause.** Any input column made such a default count as varying, so its value entered the hash of the bytes.

**Fix.** An input makes it vary only if that column's own default is not deterministic, directly or through further columns. The block ID is unchanged, and 9e569eb stored no such hash.

**Cost.** After the drop of such a column, an insert without a token needs every shard for one window.

**Limit.** A session default that reads a column with a default such as `now()` or `currentUser()` still counts as varying, like `DEFAULT now()` itself.

**Test.** `TestRetryCountsOnceAfterDropOfSessionDefaultWithInputs` fails without the fix. It also requires two rows for an indirect random input.
