# WRONG-51: clickhouse-connect takes a response that is cut in its headers for an empty result

**Found by** a check of a lead on the fix of [WRONG-02](WRONG-02.md). A proxy closed the connection after the status line, and `client.query` returned no rows and no error.

**Cause.** The driver takes the end of the connection for the end of the headers and of an empty body.

**No server can fix it.** The driver accepts only a 2xx status, so every successful response starts with such a status line. That line alone is the input on which it fails.

**Test.** `TestExpectedFailureOfResponseCutInHeaders` runs the driver.
