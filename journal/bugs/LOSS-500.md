# LOSS-500: a reissued delete removes all rows of a part that lacks its column

**Found by** a model that wrote none of the code, by reading, and then shown on real processes. No release had it.

**How it showed.** `DELETE ... WHERE consent = 0` was unfinished when `--abandon-ddl` gave it up. The column was dropped, and the parts were merged. A second `--abandon-ddl` brought back the column and the delete.
All 999 other rows were deleted on every replica, under `HEALTHY`. An unfinished expiry did the same, although the command suspends the TTL for this very reason.

**Cause.** The [reissue](../reissued-deletes.md) applied the condition to the files of the abandoned generation. A reader gives a missing column its default, here 0 or 1970.

**Fix.** A file that was written at or after the delete's version keeps its rows if it lacks a column of the condition. For a `DELETE`, the replica reports them as kept rows, with code 16.

**Cost.** Such a file also keeps its rows if the kept catalog alone has added the column, where the default would be right. Both cases look the same in the file.

**Test.** `TestReinstatedDeletesSpareRowsThatLackTheirColumn`.
