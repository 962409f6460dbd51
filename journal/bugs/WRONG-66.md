# WRONG-66: an empty setting removed the token of a file

**Found by** an independent test of the clients. After `SET insert_deduplication_token = DEFAULT`, one run of `lodestone sql` whose first response was lost stored its file twice.

**Cause.** The empty value stayed in the settings of the request, and replaced the token that the shell had derived.

**Fix.** The shell removes the empty setting. It has no cost.

**Test.** `TestFileHasTokenDespiteEmptySetting`.
