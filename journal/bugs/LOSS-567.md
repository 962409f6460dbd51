# LOSS-567: a TTL expires a row whose default has exceeded the limits

**Found by** a model that wrote none of the code, by reading the fix of [LOSS-501](LOSS-501.md), and then shown on real processes. No release had it.

**How it showed.** An added default with `replaceAll` needed 400 MB for a row from a backup, which therefore had 1970. A TTL on the column expired the row.

**Cause.** The TTL examined only defaults with a function that can return an error. A default also fails by its memory.

**Fix.** The TTL uses the same test as the check of `ADD COLUMN`, `CanFailOrExceedLimits`.

**Cost.** LOSS-501's cost now also holds for an added default that computes a string or an array.

**Test.** `TestTTLSparesRowWhoseDefaultExceedsTheLimits`.
