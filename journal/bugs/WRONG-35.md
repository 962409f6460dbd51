# WRONG-35: clickhouse-connect reported a refusal for saved rows

**Found by** an independent test of the clients. While etcd was paused, `cursor.execute` of an `INSERT ... SELECT` raised code 242, and its 10 rows appeared.

**Cause.** For `query` and the cursor, the driver repeats any statement after HTTP 503, and reports only the last error. The first was 319.

**Fix.** Those calls get 319 with HTTP 409. The server recognizes them by the user agent and `wait_end_of_query`. Other clients keep 503, on which curl and
Vector rely for their retries.

**Limit.** After a connection reset the driver also repeats a statement once. That is a retry, so an insert through these calls still needs a token.

**Cost.** The driver raises `DatabaseError` instead of its subclass `OperationalError`.

**Test.** `TestUnknownOutcomeCausesNoRepeatByDriver`. It does not run the driver.
