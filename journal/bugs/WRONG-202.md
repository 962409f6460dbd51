# WRONG-202: `--keep-unproven` counted a moved token twice

**Found by** the simulator, whose oracle then excused it.

**Cause.** After `ADD SHARDS`, a second forced restore can adopt rows whose retries another shard has. Keeping them skipped the only lookup in the other homes, which is that of a replay.

**Fix.** `--keep-unproven` hands such parts to salvage, also if the list names another doubt for them. The report shows them as omitted.

**Cost.** All rows of the shard are written again, and those with moved tokens are absent until `lodestone salvage replay`.

**It exposes [WRONG-206](WRONG-206.md).** `go run ./test/history/cmd/history -disasters "journals and registry" -duration 70s -seed 7002` ran `--from-parts` twice on a grown table, and reported 581 violations of two rules:
reads lacked acknowledged inserts, or ones that an earlier read had. The one that was traced had `select_sequential_consistency = 1`, and ran during that salvage. The operator had to replay the held inserts for a minute.
The fix stays, because the absence ends and `status` reports it, whereas the doubled token was silent and permanent. Reads are now refused while salvage has those rows.

**Tests.** `TestSecondForcedRestoreListsMovedTokens`; the scenario `second-fork-of-former-home`, and the mutation `growth-kept-parts`. The oracle's `hasRevisedAnswer` no longer excuses an operator
who has kept parts. The stale reads that it still excused were [WRONG-840](WRONG-840.md).
