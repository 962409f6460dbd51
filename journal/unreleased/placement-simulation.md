# Placement in the simulator

This entry describes commit 4651145. That work is not in the product.

**Problem.** [The rules of placement](placement.md) differ from [their model](../placement-model.md): cuts, fences in memory and selective repair
replaced its catalog barriers. They had been argued, and passed the tests of real processes. A model that wrote none of that code extended the simulator to break it.

## How the invariants are checked

Inserts choose their owner, redirects, overlapped grants and handoffs at random. Audits, repairs and releases are the production procedures, run as coroutines.
4% of the replies between shards are late by up to 0.5 or 3 s, which can outlast a restore.

| Invariant | Options | Chosen |
| --- | --- | --- |
| I1 | For each partition, as stated, or for the whole routing ID | The whole ID, after every entry. The stronger form holds. |
| I2 | Look for doubles in sampled queries, or remember each state in which any replica had a row | The latter. When a row appears in a second shard, the floor check must refuse every pair of states, of any age and branch. 12,000 schedules had 48,493 such pairs, while the floor check refused only 1,381 sampled queries. |
| I3, I4 | | Sampled queries: a flush, a snapshot of each shard at its own time, the floor check. A fork or a void excuses only the rows that it took, until their next answer. |
| I5 | | After convergence, in all shards together. A pending part may be removed only if an owner has answered for each of its rows. |

The exclusions are by row: one that the TTL has removed, or that a fork outside the fault model has abandoned. The oracle recognizes such a fork from the
faults that it injected, and not from the entry's flag.

An audit needs every shard, so four new profiles leave 1 to 3 s between bursts of faults, instead of 0.3 to 2 s, and make up to 95% of the inserts retries.

## Faults found

| Fault | Found by | Fix |
| --- | --- | --- |
| Two equal blocks shared an entry, and the first was redirected. On a second attempt the other was acknowledged as its duplicate, although the redirect could fail. | The first 1,500 schedules | A redirected block decides no other. |
| The removal of resolved parts was one range, whose tombstone covered a voided part between them. Its last copy was deleted when its replica returned. | 3 of 42,000 | One tombstone for each part |
| A shard answered an audit before a void, and another after learning of it. The first seemed to lack its own cut, so it was neither listed nor repaired, and its IDs were granted again. | 1 of 42,000 | The audit sends the cuts and always lists. The listed shard omits what it has to claim. |
| A shard voided or dropped rows between its answer and its list. The floor lacked that, so a stale read could count them twice. | 1 of 42,000 | A second survey after the list |
| An insert was journaled by one replica, and discarded after a wipe, which is no fork. Its retry went to another shard. One `--assume-lost` then adopted that journal, and nothing repaired it. | Reading the code; none of 42,000 | See below. |
| A moved retry with an alias was acknowledged without the error for its detached rows. | 1 of 12,000 | The alias is always looked up. |
| Within one shard: the sweep of a replica on an abandoned branch deleted a block ID that a snapshot transfer had just brought. A retry then counted twice. | 1 of 2,000, in a run for the table below; none of the 100,000 | No sweep during a transfer |

The discarded insert breaks the argument that every row which a shard has lost lies behind a cut. That holds only for committed entries.

| Option | Why not |
| --- | --- |
| Every epoch from a damaged registry is a cut. | One wipe would add a cut of every shard to every floor, and so to every grant and snapshot. |
| Only if a replica is absent, too | An old copy of the disk hides the entry as well (`fork-adopts-entry-of-old-disk`). |
| Repair after every fork, or when an audit finds a grant of an unknown epoch | It claims every stored ID, and no query runs meanwhile. |
| An assumed loss claims the inserts that it has not applied (chosen) | It costs one scan of the index, and stale reads fail until the audit and the repair end. |

None of the first three was built. The first version of the fourth had a hole of its own: audits took no list from a shard under repair, which now claimed only its last rows.

The oracle was wrong too. It took the staged file of a resolution for a copy of the pending part, which has the same digest. It let a retry that was later dropped
renew the promise for a destroyed row. It allowed a refused attempt to appear only in the shard that was restored `--from-parts`, and not in its owner.

## Conditions that no test needs

79 mutations, in `placement_rules_test.go`, each fail a scenario. The following were also removed, in two groups with 2,000 placement schedules each, and no scenario
or schedule failed because of them. They are still in the code. The reasons are arguments.

| Condition | Why it may be redundant |
| --- | --- |
| `HasGrant` and `FindAssignment` ignore positions before `RebuiltIn`. | A leader from part files has every assignment listed again. |
| An epoch from part files is a cut. | It is a fork anyway, unless a forced catalog calls the group new. |
| A flush waits for an audit or a repair. | The floor check refuses the snapshots that can double a row. Without it, queries would run during an audit. |
| A shard stores no routed rows during a repair. | They have a current grant. |
| A revocation waits for uncommitted inserts of the ID. | The previous condition leaves none. One of the two must stay. |
| A revocation waits for merges in flight. | It is repeated until it has no effect. |
| A home grants only to shards that it has logged. | A joining shard takes no rows until all have logged it. |
| A repeated resolution keeps its generation. | It is within its own window. |

The assignment that an insert at its home writes was on this list too, because stored rows imply it. That was wrong, and one schedule showed it: a replica that
misses a release, whose record the others sweep, keeps the older assignment.

## The long run

Seeds 200,000 to 299,999 passed, before the last fix above and before early grants. The 1,500 default schedules and the scenarios take about as long as before, 20 s on 6 cores.

Not simulated: `--abandon-ddl` of an added shard, closed shards, lookups of an owner, and `ATTACH BACKUP`. A follower that catches up can apply the unconfirmed
inserts of an assumed loss one message before its epoch start. A stale read in between can count them twice, and the oracle does not see that state.
It also accepts that a pending insert without a token is judged by the insert clock once the time of the first copy's entry is lost.
