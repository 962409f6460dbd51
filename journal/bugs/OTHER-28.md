# OTHER-28: `status` missed stalled disks, and no alert covered the coordinators

**Found by** a run of `status` on an idle cluster, and a comparison of it with `deploy/alerts.yml`.

**Symptom.** With `fsync` hanging on both followers for 16 s, `status` said `HEALTHY`. One failed coordinator, or one node without etcd, matched no alert rule.

**Cause.** The probe of the disk did not sync its file, and an idle journal syncs nothing. No metric described the coordinators.

**Fix.** The probe syncs. It also runs every 10 s, because one `status` cannot wait the 5 s that define a stall. The same run is now `CRITICAL`.
Two gauges and two alerts use the check of the coordinators that `status` uses.

**Cost and limits.** One sync of 4 KiB every 10 s, and for each status or scrape. The stall of an idle disk is unknown for up to about 15 s.
The two gauges have the result of the check that an earlier scrape started. A node checks at most once in as many seconds as the cluster has shards.

**Tests.** `TestIdleReplicaReportsStalledDisk` fails without the sync. `TestGaugesFollowFailedCoordinators` covers the gauges.
