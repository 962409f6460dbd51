# OTHER-02: four commands had wrong exit codes

**Found by** an independent test of the operator's tools.

| Command | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `drill report` | `PASSED` without the verification of a shard that had lost a part | Coverage was checked only for batches that named no shard | Every shard that a report has used needs a verify report, once there is any | `TestMergedReportNeedsEveryLoadedShardVerified` |
| `drill verify` | Exit code 1 and no report for that shard | A failed read counted as a failure to start | It is a violation, and the other shards are still compared | `TestVerifyReportsShardThatHasLostAPart` |
| `check-config` | `Valid` for an empty endpoint, port 99999, or a remote etcd without TLS | `etcd_endpoints` was not validated | They are parsed, and their hosts count like any other | `TestEtcdEndpointsAreValidated` |
| `inspect` | Exit code 1 for a truncated journal | Pebble does not mark that error as corruption | It uses the node's rule for damage, after the node's check of the format | `TestDescribeReportsTruncatedTableAsCorrupt` |

**Cost.** An open cluster no longer starts with a remote etcd. A report of load phases alone still exits with 0, and says that nothing was verified.
