# A killed DDL statement got a retryable code

**Found by** reading, in an independent test of the clients. It was not reproduced on real processes.

**Cause.** A kill during the wait for the catalog gave code 242, after which a client repeats the statement.

**Fix.** It gives 394. DDL that can still take effect keeps 341.

**Cost.** None.

**Test.** `TestKilledStatementIsNotRetryable`.
