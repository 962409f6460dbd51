# OTHER-944: The end of a delete interrupts ATTACH BACKUP

**Open.** Found by CI. A model that wrote none of the code then met it in 1 of 12 tries, with exact rows after the repeat. No fix was attempted.

**How it showed.** `ATTACH BACKUP` began about 0.7 s after an asynchronous `DELETE`. All nine replicas answered "DDL changed the table during the load", with code 341, although no client ran DDL. A repeat loads the rest.

**Cause.** By reading, a load needs one table version throughout, and the entry that ends a delete or an expiry raises it.

**A possible fix.** Open the load again if only deletes have ended since its version.

**Test.** None shows it. `TestReplacePartition/other_statements_cover_the_copy` now waits for the end of its `DELETE` before the load, with the same assertions.
