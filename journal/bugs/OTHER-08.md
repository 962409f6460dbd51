# OTHER-08: the documents contradicted each other and the code

**Found by** a review that listed every documented promise, and an independent test of the queries.

**Cause.** A rule was stated without its condition on one page, and with it on another. No test compares pages.

**Fix.** Each pair was compared with the code. The product is unchanged.

| The documents said | What holds |
| --- | --- |
| Inserts work without the catalog. | After two replicas have restarted, a shard confirms it first, so that no row overtakes a drop. |
| A restore loses, doubles and copies no row. | That needs the fault model. The README lists the open bugs, such as [OTHER-09](OTHER-09.md). |
| Only a flag gives rows up. | `SYSTEM DROP REPLICA` is `--assume-lost`. |
| Current clients connect unchanged. | golang-migrate cannot, `exactlyOnce` is not supported, and some clients are only imitated. |
| No value is truncated or clamped. | Text loses digits beyond the scale, and Go's unset time is clamped. |
| Nothing is saved for a closed connection. | The node checks before it forwards or commits. After that the outcome is unknown. |
| The catalog needs no single shard and no clock. | It needs both of two shards, and a forced generation uses the clock. |
| `SYSTEM` needs an admin. | A reader may run `SYSTEM SYNC REPLICA`. |
| The Go example has the codes of HTTP 503. | It omits 341, which is no outcome of an insert. 241 can be permanent. |
| A result starts after 1 MiB, or also after 1 s. | The executor passes rows on after either. HTTP holds back 1 MiB. |
| `OPTIMIZE` leaves one part. | It does, or fails and names the cause: [OTHER-05](OTHER-05.md). |
| Engine arguments are ignored. | Only a path and a replica name are. |
| A restore reads no part. | After adopting a checkpoint or file names, replicas read the parts' block IDs. |
| All keys are under `/lodestone/`. | Drill generators also use `/lodestone-drill/`. |
| Nesting and Parquet files each had two limits. | Both apply: before and after expansion; of the format and of the node's memory. |
| An upgrade cannot be undone, but has a way back. | That way restores copies, and gives up everything since. |
| Date conversions and arithmetic with a constant skip data. | [Four kinds of condition](../../docs/functions.md#conditions-that-skip-data) do not. Their answers are right, and the pruning was not built. |
| Queries take a third of ClickHouse's time. | Only the project's own 20 do. On an outside set, 7db1556 took 1.5 times its time. |

Most of the README's figures had no record of their build. They now name the commit that recorded them, from `git log -S`. None was measured again.

**Cost.** None.

**Test.** None. On a real cluster with 400,000 rows and `max_rows_to_read = 50000`, the four conditions got code 158, and conditions that the list keeps succeeded.
