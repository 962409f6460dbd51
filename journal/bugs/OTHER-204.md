# OTHER-204: status did not name the barrier of an upgrade

**Found by** [the check of identity and tables](../check-identity-and-tables.md).

**How it showed.** After a direct upgrade from v0.2 or v0.1, inserts without a token got code 242, while `lodestone status` said only `HEALTHY`.

**Cause.** Only the error of the insert named the barrier.

**Fix.** The status has a notice under the barrier's own conditions: the node can have run those releases, the upgrade is not finalized, and a table has passed no fence.
The health stays `HEALTHY`, because the procedure waits for that before it finalizes. The notice asks no shard, so it can outlast the window until the finalization.

**Not changed.** `MODIFY TTL` makes a table of v0.3 expire single rows, as [the manual says](../../docs/deletes.md#ttl) and as in ClickHouse. By the manual, `MODIFY SETTING ttl_only_drop_parts = 1` returns it to dropping only whole parts; that was not run on such a table.

**Test.** `TestBarrierRefusesInsertsWithoutTokenUntilFinalization`.
