# LOSS-15: after a connection reset, clickhouse-connect saved only the end of a file

**Found by** an independent test of the clients. `insert_file` of 2,000,000 rows succeeded with 1.81 to 1.94 million. `client.insert` got the permanent code 62
instead.

**Cause.** The driver repeats a reset request once, with the same `query_id`, and does not rewind its body. The server took the remainder for the whole insert.

**Fix.** Nothing in the repeat marks it, but it is the first request of a new connection. Such a stream from this driver gets the retryable code 210, unless its
start is verifiable: a statement in the body, a header with names, Parquet or compression. A decoding error in it is retryable too. The server reads the refused
body to its end, so that the retry can use the same connection. It also refuses, once, the `query_id` of an upload that it has seen unfinished, which covers a
proxy that pools connections.

The `query_id` alone was the first design. It misses a repeat that a load balancer sends to another node, and a first attempt that never arrived. Both cases
lose rows on 9e569eb in the test. A redirect does not help: urllib3 rewinds only to where the repeat began.

**Limit.** The remainder is byte for byte a valid upload, so it passes if it arrives on a used connection at a node that did not see the first attempt. That
takes an HTTP proxy with a pool, or another thread that returns a connection at that instant. A generator whose chunks are separately compressed also has a
valid remainder. [LOSS-36](LOSS-36.md) covers formats with names.

**Cost.** A complete stream without a header is also refused when it opens a connection: after 2 idle minutes, when the driver renews its pool after 10, or on a
further thread. It is then sent twice, and a program without a retry loop gets an exception. Behind a proxy that streams and never reuses a connection, it is
always refused.

**Tests.** `TestResetUploadOfClickHouseConnectSavesAllRows` runs the driver. `TestRepeatOfCutUploadIsRefusedOnUsedConnection` imitates the proxy.

## Why the server cannot tell

Let a file consist of A and then B. In one history, the driver writes A into a connection that is reset before any node reads it, and repeats the request with B. In another,
the application inserts a file that is only B. `_raw_request` sends a repeat with the same URL and headers, and the `query_id` is random, so the cluster receives the same bytes in both.
The first must fail and the second should succeed. Every rule therefore saves some remainder or refuses some complete stream. A redirect yields B again in both.
On a new connection Lodestone refuses. Closing the limits above and in [LOSS-36](LOSS-36.md) would refuse every uncompressed text file of `insert_file`.
