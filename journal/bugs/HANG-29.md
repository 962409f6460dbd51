# HANG-29: a restore did not use the relay

**Found by** an independent test. A node that is cut off from one shard's leader [relays its inserts](HANG-10.md), but `SYSTEM RESTORE REPLICA ON CLUSTER` failed there.

**Cause.** `shard.Client.Restore` followed the redirect, and called the leader directly. So did the deletion of a refused insert's staged files, which `--from-parts` could then store.

**Fix.** A restore probes the route to its target first, and goes through a follower if only that gets an answer. The deletion uses the relay of the staging, and then the direct link.

The first version left the time of the probe out of the command's age. On a loaded machine, the report of a restore then omitted its own republication, which
`TestRestoreReportSurvivesLeaderChange` showed once. `TestElapsedTimeOfRestoreIncludesProbe` covers the correction. [OTHER-32](OTHER-32.md) has the other delays.

**Cost.** One more round trip for each restored group, and two probes of 1 s on a link that drops packets. The peer protocol has version 5.

**Tests.** `TestRestoreReachesLeaderThroughFollower` and `TestUnstageUsesRelayOfStaging`.
