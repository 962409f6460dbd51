# Contracts with etcd, Pebble, the file system and ClickHouse

The code was read against the source of what it relies on, by a model that wrote none of it: etcd 3.7.4 and Pebble 2.1.7
from the module cache, and ClickHouse's `TCPHandler`, `ClientInfo`, `ProtocolDefines`, `NativeWriter`, `BaseSettings` and
`ZlibInflatingReadBuffer` (stored copies of several versions). Timings are from a shared machine with a load average
of 800 to 4,000, so CPU times mean more than wall times.

## Mismatches

| Assumption | Fact | Effect | Fix | Test |
| --- | --- | --- | --- | --- |
| The etcd client sends a write once, so a failed guard on the first attempt means "not applied". | Its interceptor repeats any call that ends with the status `Canceled` or `DeadlineExceeded` while the context is live, before it looks at the retry policy. A proxy can cause that. | **An insert that was in the log could be reported as refused.** | The store ends the call's context at its first failure. | `TestAppliedWriteIsNotReportedAsFailedGuard` |
| A watch lasts until its context ends. | After a reconnection it resumes from its last event. That revision is compacted within minutes, and the channel closes. | One restart of a member ended the watch for the rest of the epoch. | It is started again. | `TestWatchContinuesAfterReconnectionToCompactedEtcd` |
| Transactions stay below 1.5 MiB. | A replica record had a gap for each partition, without limit. | With tens of thousands of missing partitions, the leader would repeat a refused request without end. | A record lists 512 gaps. | `TestLargestEntryAndReplicaRecordsFitOneEtcdRequest` |
| Pebble loses only a suffix of the batches. | It takes a short `MANIFEST` for a torn write, and replays whichever logs it finds. | **Block IDs were forgotten while the journal looked whole.** | [Batch count](#a-gap-in-pebbles-batches) | `TestTruncatedFileListLosesAllKeysOrNone`, `TestMissingEarlierLogLosesAllKeys` |
| A failed fsync of a directory can be repeated. | Linux reports a failed write-back once, and can mark the pages clean. | A repeated merge found its file, synced with success and deleted its sources. | `EIO` from the parts directory stops the node. | `TestFailedSyncOfPartsDirectoryStopsReplica` |
| A removal is durable. | Only after an fsync of the parent. | A power loss brought back a dropped table's files without the journal that would remove them. | The fsync. The data directory's own name lacked one too (no test). | `TestFilesOfDroppedTableStayRemovedAfterPowerLoss` |
| A zlib reader consumes its input. | It stops after one stream. ClickHouse continues with the next. | **A `deflate` body of several streams was acknowledged with only the first one's rows.** | All streams are read, and other trailing bytes are an error. | `TestContentEncodings` |
| `ProfileEvents` packets are optional. | From revision 54456 the server sends one after each block of an insert and after its end. Python's clickhouse-driver waits for each. | By its source, every insert of that driver hung. | The packets are sent, without events. | `TestGoClientFeatures/profile_events` |
| A body that ends early is bad data. | The connection failed, and Vector discards a batch that gets a 4xx status. | Behind a proxy that half-closes, valid rows could be discarded. | Code 210, status 503. | `truncated_body` in `test/ingest`, which had required 400 |

The tests of the first two rows and of the Pebble and fsync rows were also run without their fixes, and failed.
clickhouse-driver could not be installed, so its test imitates it with ch-go.

## What agreed

| Area | Checked |
| --- | --- |
| etcd errors | Every error counts as an unknown outcome, `NOSPACE` included, and the same transaction is sent again. A value comparison fails on an absent key, so absence is compared by version. |
| etcd reads | A transaction without writes is linearizable unless all its reads are serializable. The guard's `Else` reads never are. Responses have no size limit. |
| etcd limits | At most 107 of 128 operations. No key is written twice or inside a deleted range. The coordinator compacts, and the docs require that of an existing cluster. |
| Pebble | `LogData` with `Sync` covers all earlier batches. A start flushes what it replayed and writes a new `MANIFEST`, so it does not depend on pages whose write-back failed. A failed write to the write-ahead log or the `MANIFEST` calls `Fatalf`, which does not return. A failed flush [does not](node-resources.md#the-journal). |
| Files | Each is synced before its rename, and its directory afterwards. A file whose fsync failed is removed, never synced again. The `sync_file_range` of large files is followed by `fdatasync`. |
| Error codes | All 66 numbers and names equalled `errorCodeToName` of ClickHouse 26.7. `VersionPassed` shared 999 and is now 342, `METADATA_MISMATCH`. |
| Native protocol | The fields of `Query` and `ClientInfo` and their revisions, up to 54460 |
| Formats | For one value of 30 types, `Native` and `RowBinaryWithNamesAndTypes` equalled ClickHouse 26.7 byte for byte in 58 of 60 cases, and all 60 of its outputs were read back. |
| Compression | Every truncation of a gzip, deflate, zstd, lz4 or br body is refused. The guess that LZ4 accepts a cut between blocks was wrong. |

Three differences stay. `Native` without a revision keeps the time zone in `DateTime('Asia/Tokyo')`, which ClickHouse removes for
old clients. The byte under a NULL is not always 0. An unknown setting is refused even without the flag "important", because an
ignored misspelling of `insert_deduplication_token` would double rows.

## A gap in Pebble's batches

The first defence parsed the `MANIFEST` and guessed whether a bad last record was torn or damaged. It cannot see records that are gone.

| Option | Result |
| --- | --- |
| Require the log that the `MANIFEST` names as the oldest unflushed one | Not built. After a start, that number belongs to no file. |
| Store the synced length of the `MANIFEST` in another file | Not built. It costs two more fsyncs for each flush, and misses a lost log. |
| Number the batches, and merge each number into a count and a maximum | Chosen. It needs no knowledge of Pebble's files, and replaces the parser. A journal write takes 4.7 µs of CPU instead of 3.8 (three runs of 500,000). |

A lost flush leaves a gap only if a later batch exists, so a start writes an empty one. If none exists, the journal is an older
but consistent one, which the protocol treats as an old disk.

## A replaced value in a large registry

The check every 4 s only counted keys, so a replaced value waited for the full read: 5 minutes at 1.2 MiB. The table has CPU µs of
client and embedded etcd together for one request, with values of 300 bytes, as the median of three runs.

| Request | 10 keys | 200 keys | 4,000 keys |
| --- | ---: | ---: | ---: |
| Count (before) | 255 | 284 | 1,120 |
| Keys written since the last check, up to 41 of them (chosen) | 209 | 490 | 3,769 |
| All values | 271 | 1,279 | 18,259 |

The leader remembers the revisions of its own writes, and reads everything if the check returns another. etcd 3.7 answers from its index,
and the check is still one request. 333 groups of 4,000 keys cost about 0.3 cores, against 1.5 for reading all values. Revisions are only
a hint: a wrong one costs a read, and the paced full read remains for a write that a rollback hides.

A watch on writes would report at once, but it returns every append to its writer: 268, 321 and 377 µs for an append instead of 236, 277 and 309.
The first version therefore watched only deletions. That left a gap in a cluster of more than 400 groups, where checks are rarer than every
4 s. The watch now covers writes until it sees one, then only deletions for 4 s, and asks for a check when it returns to writes. An idle group
costs nothing, and a busy one a check and two watch requests every 4 s (`TestWatchReportsWriteToIdleGroup`).

## A stale read after a crash

The applied index reached the disk only with the next synced entry, so after a crash a replica served less than before. Syncing it with
every insert would add an fsync to each insert of a quiet table. Serving entries that are journaled but not known to be final would
break the rule that only final entries are read. So the read syncs, and only if the index has moved since the last fsync.

With 10 inserts a second, the median `SELECT count()` took 4.2, 5.8 and 17.1 ms instead of 2.7, and the 90th percentile 9 to 41 ms instead
of 3.5 to 3.8, on a disk that other tests were using. That is the worst case: a table without new entries pays nothing, and the first
version waited before the scan, whereas the fsync now overlaps it.

## Found on the way

- **A refused link was never opened again.** A replica refused the link of a second process by ending its stream, but the sender never reads,
  and the server discards input after a handler has returned. If the refused process was the rightful one, it stayed unheard until its
  restart. The predecessor of `TestOlderProcessOfNodeExits` hung once under load. The stream now stays open, and the test waits until the peers
  hear the clone, which it had only assumed.
- `TestRestoreKilledAtEachStepConverges` failed under load because a second write of `claim` took the kill that was meant for the
  publication. It now repeats that kill point, and keeps its assertions.
