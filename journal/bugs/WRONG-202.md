# WRONG-202: `--keep-unproven` counted a moved token twice

**Found by** the simulator, whose oracle then excused it.

**Cause.** After `ADD SHARDS`, a second forced restore can adopt rows whose retries another shard has. Keeping them skipped the only lookup in the other homes, which is that of a replay.

**Fix.** `--keep-unproven` hands such parts to salvage, also if the list names another doubt for them. The report shows them as omitted.

**Cost.** All rows of the shard are written again, and those with moved tokens are absent until `lodestone salvage replay`.

**Tests.** `TestSecondForcedRestoreListsMovedTokens`; the scenario `second-fork-of-former-home`, and the mutation `growth-kept-parts`. The oracle's `hasRevisedAnswer` no longer excuses an operator
who has kept parts. It still excuses a stale read of an abandoned or undecided history.
