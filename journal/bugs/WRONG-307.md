# WRONG-307: one row for which the TTL fails stopped the expiry of all others

**Found by** a model that wrote none of the code, with generated table definitions on real processes.

**How it showed.** With `TTL parseDateTimeBestEffort(text) + ...` and one `'n/a'`, no row expired, the status was `HEALTHY`, and `MATERIALIZE TTL` could get "does not lead its shard".

**Cause.** `FindExpiry` returned at any error of the search for expired parts. The statement then showed the error of the first replica, and not that of the leader.

**Fix.** [Such a row never expires](../stored-expressions.md), and the status is `DEGRADED` while it exists. A part that cannot be read no longer stops the others either.
`MODIFY TTL` checks the stored rows. A final error takes precedence over a follower's refusal.

**Cost.** For a TTL that can fail, the leader reads the TTL's columns of a whole part, once, and not only its first granule. **Test.** `TestUnusualTTLsExpireRows`.
