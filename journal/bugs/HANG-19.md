# HANG-19: a stale read raised KeyError in clickhouse-driver

**Found by** an independent test of the clients. With version 0.2.5, every read failed while the registry was missing.

**Cause.** The Log packet of the stale warning had the `thread_id` 0, which the driver treats as an absent column.

**Fix.** It is 1.

**Cost.** None.

**Test.** `TestWarningHasThreadID`. It does not run the driver.
