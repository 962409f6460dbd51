# HANG-760: the TTL dropped no part while deletes kept arriving

**Found by** a model that wrote none of the code, as a tester's lead: a table of 200,000 partitions dropped no part in 30 s beside a running delete. The model that fixed it reproduced it on real processes.

**How it showed.** 20,000 partitions have expired. Without a `DELETE`, all were dropped within 12 s, and with one within 33 s. With one every 0.6 s, none was dropped in 38 s, and no expiry began.

**Cause.** The leader searches for expired parts under one table version, and proposes the drop only if the catalog still has that version. Each delete and each end of one raises it, so a search that took longer than
their interval was discarded without a report.

**Fix.** The result of a search stays valid if only deletes, expiries and the steps of views have followed. The leader checks the archives again, and proposes the drop under the new version, up to 10 times. Any other DDL still voids the search.

**Measured** in the same way, one run on a loaded machine: all 20,000 were dropped within 15 s beside the series.

**Tests.** `TestPartExpiresBesideDeletes`, `TestOnlyDeletesKeepExpiredParts`.
