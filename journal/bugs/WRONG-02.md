# WRONG-02: clickhouse-connect took a cut result for a complete one

**Found by** an independent test of the clients. After a timeout, a kill or a cut connection, the driver returned 524,288 of 6,000,000 rows without an
exception.

**Cause.** The driver ignores a failed read, and fails only if its data ends inside a Native block. urllib3 discards an incomplete HTTP chunk, and each chunk
was one block.

**Fix.** Each chunk of a Native result ends one byte before the end of a block. A complete result above 1 MiB is chunked too, because the driver reads a body
with `Content-Length` in pieces of that size, which can end between blocks.

The native protocol had a similar fault: after a half-close of the connection, a cancelled query ended with EndOfStream, and ch-go reported success. Only a
Cancel packet gets that now.

**Cost.** One more write for each block; not timed. Native results above 1 MiB have no `Content-Length`. A proxy that cuts its own chunks can still end one
between blocks.

**Tests.** `TestDriversReportIncompleteResults` cuts and fails results for clickhouse-connect, @clickhouse/client, clickhouse-go and ch-go. Only the stream of
clickhouse-connect failed it before. `TestInterruptedNativeResultEndsWithError` covers the half-close.
