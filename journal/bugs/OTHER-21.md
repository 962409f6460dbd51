# OTHER-21: concatenated brotli streams were refused

**Found by** an independent test of the clients. With `compress='br'`, clickhouse-connect got code 117 for an insert of 50,000 rows.

**Cause.** The driver compresses each block as a stream, and the server read only one.

**Fix.** A new decoder starts after each stream. The library does not report the offset at which a stream ends, so it gets one byte at a time.

**Cost.** A call of the decoder for each compressed byte, also in brotli pages of Parquet. Not timed.

**Tests.** `TestWindowOfEachStreamIsReserved` and `TestTruncatedSecondStreamIsRefused`.
