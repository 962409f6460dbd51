# Cases that no server rule fixes

**Problem.** Eleven known issues were classed as equal to a harmless history, or as a driver's defect. A tester who wrote none of the code checked each argument.
A case stands only if a refusal would have to hit ordinary traffic as a whole, not just a rare harmless case.

## Equal to a harmless history

ClickHouse here is the embedded 26.7, with `non_replicated_deduplication_window`. It has no replication, so it cannot show the first case.

| Case | Verdict | Reason | ClickHouse |
| --- | --- | --- | --- |
| [LOSS-18](bugs/LOSS-18.md), [WRONG-34](bugs/WRONG-34.md): two old disks and a wipe | Stands | In the test, the third replica is down from before the copy, so no disk has a trace of the later entries. A higher etcd revision also follows any other write. A refusal would stop every restart after a wipe. | Not run |
| [LOSS-20](bugs/LOSS-20.md): an image of etcd's memory under 10 s old | Stands, by reading | Its clock is within the tolerance of a healthy coordinator, so the bytes and the times equal those of a restart with one replica down. | Does not apply |
| LOSS-20: the third replica was cut off since the image | **Did not stand**, and is fixed | The clock proof fails in that history, and was ignored only because the replica is `verified`. That replica also knows that it has not read etcd. [The wait](isolated-replicas.md) needs both signs. | Does not apply |
| [LOSS-202](bugs/LOSS-202.md): one peer was cut off throughout | **Did not stand**, and is fixed | The two voters have heard neither each other nor etcd for as long as a replacement takes, and can measure that. [They now count as restarted](isolated-replicas.md) beside a damaged registry. | Does not apply |
| LOSS-202: the old process has heard that peer after both lost etcd, or etcd returns on old data directories | Argued by the author of that wait, and not checked | In the first, the two have seen an outage of etcd, a dead node and a wipe: `outage-of-etcd-and-wipe-with-one-replica-down`. In the second, an outage of the network and an election of etcd: `outage-of-network-with-one-replica-down`. Both scenarios must resume. A wait for the second was built, as the mutation `isolated-pair-suffices-with-registry`, and stops that one. | Does not apply |
| [LOSS-51](bugs/LOSS-51.md): an omitted `DEFAULT now()` has changed | Stands | A retry and a second event are the same bytes at the same time. | 2 rows. With `today()` unchanged, 1. |
| LOSS-51: 17 drops of such columns; a salvage after the drop | **Does not stand** | The value is the same there. The cluster had forgotten the column, or did not look. Both are now refused: `TestDropOfVaryingDefaultWaitsForWindowAfterSixteen`, `TestSalvageHoldsInsertAfterDropOfVaryingDefault`. | 2 rows after one drop |
| [WRONG-07](bugs/WRONG-07.md): encoded again after `DROP COLUMN` | Stands | `(1)` can repeat `(1, 7)` or have been `(1, 8)`. The stored hash covers the dropped value, so a refusal cannot be limited to rows that match. It would stop all inserts without a token for a window after each drop. | 2 rows; 1 without the drop |
| [WRONG-86](bugs/WRONG-86.md): retries refused for a whole window | Stands, as a limit of the window | The argument holds for the shard, not for the cluster: the refusing node has seen the bytes, and a prototype used them. But that prototype refused new inserts after an overload, and a retry whose connection is refused leaves no trace anywhere. The promise ends with the window in either case. | 2 rows, after four retries with code 241 |
| [LOSS-07](bugs/LOSS-07.md): values that 9e569eb merged | Stands | A part does not record whether a merge or a client supplied a value, and the source parts are deleted. | Does not apply |

## Inserts, upgrades and clones

The verdicts are those of [a model that wrote none of the code](check-documented-losses.md).

| Case | The harmless history with the same evidence | What a refusal would stop | Test | Verdict |
| --- | --- | --- | --- | --- |
| LOSS-210: distinct equal inserts without tokens count once | The reply to the first 500 was lost, and the client retries after another has sent -500. The bytes, the node and the times are the same. | Every retry without a token, whose success is the purpose of the engine. | `TestExpectedFailureDistinctEqualInsertWithoutTokenCountsOnce` | Stands |
| WRONG-210: a retry with a token after `DROP PARTITION` | An operator drops a partition, and runs its loader again with the same files and tokens. Both can follow the drop at once, or after hours. The server cannot see whether a reply arrived. | Every such reload, which P2 promises. A refusal for a time would be retried, and only delay the same result. | `TestExpectedFailureRetryWithTokenIsStoredAgainAfterDrop` | Stands: a reply that the network loses leaves no trace, and the reload is promised. |
| WRONG-210: after `EXCHANGE` or `RENAME` | A producer replays its batches into the rebuilt table, which lacks them. Whether that table has the rows under another identity, as after `INSERT ... SELECT`, is not recorded for each token. | That replay, and each load of the same batches into an exchanged staging table. A duplicate would lose their rows. | `TestRetryWithTokenAcrossRenameIsRefused` | **Does not stand**, by reading. The histories are equal, but the earlier table of that name still has the token. A refusal of only those tokens stops replays after a rename, not ordinary traffic. [It is now built](bugs/WRONG-210.md). |
| WRONG-208: `2027030410` | A Unix time of March 2034. A column of such values equals one of a few seconds in that month. | [About 0.9% of the seconds](ambiguous-input.md) of 15 months | `TestExpectedFailureHourOfTenDigitsIsUnixTime` | Stands: in those months nearly every batch has such a second. |
| [WRONG-45](bugs/WRONG-45.md): an empty field in CSV, then in TSV | The first insert had no value, and a second has an empty string. [A build that equated them](bugs/LOSS-54.md) discarded one of the distinct inserts `1,` and `1,""`. | Only inserts that differ in that field alone, so this is a failed attempt rather than an impossibility. A lookup like that of [WRONG-209](bugs/WRONG-209.md) [was built and reverted](bugs/WRONG-45.md#an-empty-field-in-csv-and-then-in-tsv): it hashes each insert twice, and gives one with an empty string a second shard to depend on, for good. | `TestAbsentAndEmptySkippedFieldsAreDistinct` | Does not stand, as its row says |
| [WRONG-81](bugs/WRONG-81.md): a fallback token of v0.3, in other bytes after the window | An equal insert with another fallback token. [The record cannot show the token.](fallback-token-origin.md#attempts-that-76083bc-has-saved) | Every equal insert with a new fallback token, at any age | `TestFallbackTokenOfPreviousReleaseIsRefusedInOtherBytesAfterWindow` | **Does not stand**, by reading. The histories are equal, but the refusal can be limited to tables without a `DigestKeyID`, like the hold of WRONG-98, and to those with such a default. [It is now built](fallback-token-origin.md#two-refusals-until-finalization), and ends at finalization. |
| An asynchronous retry across v0.3 and a later build | A second, equal asynchronous insert, which the later build stores by default. In the other direction the retry reaches v0.3, which cannot be changed. | Equal asynchronous inserts, which that default exists to keep | `TestAsynchronousRetryIsNotDoubledAcrossBuilds` | **Does not stand**, by reading; both directions stored 2 rows. To keep the default of v0.3 until one window after finalization would cover both, and treat equal inserts only as that cluster always has. [A refusal is built](fallback-token-origin.md#two-refusals-until-finalization) instead. |
| CRASH-200: a clone with the original's host names on its etcd | A site is cut off from everything but etcd, and its volumes start elsewhere under the same names. The newer processes must end the older ones. A directory of v0.3 has no address, so its copy equals its own upgrade. | [An ID of the machine](copies.md#what-tells-a-copy-from-the-original) changes at each start of a container, and a cloned machine keeps it. The original cannot just keep running, because both would write to its keys. | `TestRunningShardRefusesUndeclaredClone`, with moved copies | **Did not stand.** The histories are equal, but in both the older processes can still answer through etcd. [The refusal](bugs/CRASH-200.md) stops only the takeover from a site whose three nodes run. With one of them down, it would also abandon the entries of a real replacement, so that case remains. |

## After a forced restore

The same model gave these verdicts, by reading. Each argument names two histories that leave the same bytes on every disk that can be read.

| Case | The two histories | Why no refusal fits | Verdict |
| --- | --- | --- | --- |
| [WRONG-213](bugs/WRONG-213.md): an insert of unknown outcome appears | The leader journals an insert, and stops. In one, a follower has journaled it too, and the client has its reply. In the other, neither message arrived. That follower's disk is then lost. The leader stores nothing between the acknowledgement of its follower and its reply. | The first is a saved insert, which salvage must return. Only the last entries of a journal are in doubt, but under load each fork has some, so each would need an operator, and refuse sequential reads until then. To hold only those is possible if the journal has a later commit index; that is a trade, which [held-inserts.md](held-inserts.md) has rejected. | The histories are equal. The rest is a trade, as the row says: a hold follows only a fork, and stops no insert. |
| WRONG-212: part of an insert | A part names two partitions, and only one is on a disk. The other was destroyed, or the TTL had dropped it in a journal that is lost. | The shard already refuses inserts and reads until an operator decides. To refuse the flag too would lose the last copy of saved rows in the second history. | Stands |
| WRONG-212: a refused insert | A staged file has no entry. Its entry was in the journals that are lost, or was never written. | It is held. Only its client knows the reply, and a replay is the only way to return a saved one. | Stands |
| WRONG-212: dropped rows | The adopted disk has rows from before a change of the TTL. The lost replicas had dropped them, or had not reached them yet. | As in the first case: the flag is the answer to a refusal. | Stands |
| WRONG-212: a view counts a replay again | The source has lost its record of an insert. The archive in the target has its rows, or equal rows of another insert: an archive names no inserts. | It is held as `counted`. Without a replay, the source lacks saved rows. | Stands |
| [WRONG-201](bugs/WRONG-201.md): a retry after a `TRUNCATE`, or beside newer rows | Token A was counted and truncated, or token B with the same rows was. All journals are lost, and A arrives. | A refusal would stop every insert with a token into that source for 30 days. This holds only for the present format: records in part files would separate the two, and were not tried. | Stands for the present format only |

## Defects of a driver

Each was run against Debian's ClickHouse server 18.16.1, with clickhouse-connect 0.15.1 or clickhouse-go 2.51, through a proxy or a socket that cuts the connection once.
The last call reported no error, and each control without the cut was exact. No newer server was available, but each cause is in the driver's source, before or after anything that a server sends.

| Case | Verdict | Cause in the driver | ClickHouse |
| --- | --- | --- | --- |
| [LOSS-15](bugs/LOSS-15.md), [LOSS-36](bugs/LOSS-36.md) | Stands | `_raw_request` repeats after `ConnectionResetError`, and does not rewind the body. | 1,996,928 of 2,000,000 rows. Lodestone gives code 210 for that schedule. |
| [LOSS-37](bugs/LOSS-37.md), [WRONG-35](bugs/WRONG-35.md) | Stands | The same repeat, with a whole body | 2 rows for 1. The same Lodestone node gives code 319. |
| [WRONG-51](bugs/WRONG-51.md) | Stands | The end of the connection ends the headers, and an empty body is an empty result. | 0 of 20 rows |
| [WRONG-42](bugs/WRONG-42.md) | Stands | `ResponseSource` raises a read error only if it has received no data. | 10 of 20 rows |
| [LOSS-68](bugs/LOSS-68.md) | Stands | `Flush` passes the error of `closeQuery` to `release` and returns nil. It resets the block, so a second `Send` lacks those rows. | 1 of 4 rows in each |
| [WRONG-97](bugs/WRONG-97.md) | Stands | `ExecContext` returns `driver.ErrBadConn` after it has sent the statement. | 2 rows for 1, with `INSERT ... SELECT` |

**A wrong first attempt.** For LOSS-68, a cut after the flushed block had reached ClickHouse left all 4 rows, so that server keeps the blocks of an insert that fails. The loss needs a block that does not arrive.
In Lodestone an insert is atomic, so any failure before the commit has that effect.

[Clients](../docs/clients.md#defects-of-drivers) lists these six with their tests, which fail if a new version of the driver behaves differently. Only the two tests of a remainder do not: they imitate its request.
