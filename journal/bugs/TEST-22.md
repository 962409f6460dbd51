# TEST-22: two fault tests missed their set-up on a starved machine

**Found by** `make test` on 2 cores that other load shared. Each cause is from the logs, and was not reproduced.

`TestRestoreFromPartsKeepsExpiredRowsDropped` killed a replica that still had the staged files of a second attempt. `--from-parts` replayed them, which returned the expired row.
That resembles the open case of [WRONG-34](WRONG-34.md). The set-up now waits until those files are gone, as in [TEST-14](TEST-14.md).

In `TestLostAppendReplyLeavesOneCopyThatSurvivesDiskLoss`, the leader refused the insert because it had already noticed that etcd was silent.
The test now starts the fault again, up to three times, and still requires an unknown outcome. After a review, each attempt has a new batch, so a refused one must stay absent.
