# A UNION failed while the registry of a later table was missing

**Found by** an independent test of the queries.

**Symptom.** `SELECT id FROM impressions UNION ALL SELECT id FROM clicks` ended with code 369 while the registry of `clicks` was missing, if the first branch
exceeded 1 MiB. With the branches exchanged it succeeded.

**Cause.** The branches run in turn. The header, which says whether the result is stale, was sent before the second had opened a snapshot.

**Fix.** Before it sends the header of an incomplete result, the coordinator reads no rows (`LIMIT 0`) from each table that a later branch will read. That marks the
result stale by the ordinary rules. Running all branches at once would do so too, but would add up their memory.

**Cost.** One more round trip to the shards of those tables. A registry that is lost after the header was sent still gives code 369, as in
any stream that must move to stale data: the header cannot be changed.

**Test.** `TestUnionIsMarkedStaleForLaterBranch` fails without the fix.
`TestStreamDoesNotContinueOnStaleReplica` covers the refusal after the header.
