# WRONG-97: one Exec of database/sql stores an insert twice

**Found by** an independent test of the clients. After one lost response, `Exec` returned nil, and the rows were doubled: over both protocols, for `VALUES` into a `MergeTree`
and for `INSERT ... SELECT` into a `ReplicatedMergeTree`. With a wipe of the registry before the repeat, it returned code 242 for a saved row.

**Cause.** `ExecContext` of clickhouse-go 2.51 returns `driver.ErrBadConn` after a network error, even if it has sent the statement. `database/sql` then repeats the statement
on another connection, and reports only the last result.

**Open.** With a token, the repeat is a duplicate.

## Why the server cannot tell

In one history, a program calls `Exec` once, and the response is lost after the node has written it. In another, it receives the response, its pool closes the connection,
and it calls `Exec` again with the same statement. The first must store one insert, and the second two.

Both histories were recorded through a TCP proxy. Each has two connections. Over HTTP their requests are equal byte for byte. A native request also has the local address of its socket,
which differs for every connection. Neither has a `query_id`, on which the guard of [LOSS-37](LOSS-37.md) depends.

A rule that discards the second statement therefore loses acknowledged rows without any fault. One that refuses it fails valid inserts without any fault, such as a repeated
`VALUES (now(), 'click')`. A refusal of every such `INSERT` without a token would stop all programs that send them. None was built.

**Test.** `TestExpectedFailureOfExecRepeatedByDatabaseSQL` runs the driver over both protocols, with and without a token.
