# WRONG-67: the shell replaced the user's fallback token

**Found by** an independent test of the clients. Two runs with `--set insert_fallback_token=batch-1` and the same standard input stored it twice.

**Cause.** The fix of [WRONG-09](WRONG-09.md) always set a random token.

**Fix.** It sets one only if the user has not. It has no cost.

**Test.** `TestStandardInputKeepsFallbackTokenOfUser`.
