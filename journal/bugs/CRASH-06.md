# CRASH-06: response buffers had no budget

**Found by** independent tests of the clients and of limits. 64 results of 64 MB with `wait_end_of_query=1` took a node to about 3,000 MiB. Parquet output also
exceeded the limit.

**Cause.** Neither the response buffer nor the rows that Parquet and Pretty output keep were reserved.

**Fix.** They count as query memory, as does a long statement while it arrives. Response buffers above 1 MiB get at most three quarters of it, and wait 10 s for
room before code 241. An immediate refusal would fail ordinary parallel reads of clickhouse-connect, and early streaming would break the promise that an error
sets the status.

In one run, all 64 results succeeded within 1,355 MiB. Of 64 Parquet exports, 46 succeeded, within 1,807 MiB.

**Cost.** Row groups end at 8 MiB instead of 32. Below 384 MiB of `limits.memory_mib`, the buffer is smaller than 64 MiB.

**Tests.** `TestResponseBuffersAreLimited`, `TestResponseBuffersWaitForMemory` and `TestWritersReserveRetainedRows`.
