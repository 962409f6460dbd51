# A forced restore publishes only what it can prove

**Problem.** Seven known issues had one cause. After a force flag, the shard could not tell a harmless history from a harmful one, and assumed the harmless one:
[WRONG-20](bugs/WRONG-20.md), [WRONG-30](bugs/WRONG-30.md), [WRONG-34](bugs/WRONG-34.md), [WRONG-61](bugs/WRONG-61.md), [WRONG-82](bugs/WRONG-82.md), [LOSS-31](bugs/LOSS-31.md) and [LOSS-49](bugs/LOSS-49.md).
Each had an expected-failure test, and each earlier attempt at a refusal was dropped because it also hit the harmless history. This design accepts that.

## Unproven rows

A forced history is already *uncertain* until its leader has logged a confirmed catalog. The leader now lists the parts with a `manifest.Doubt` before that entry, and logs nothing
while one is undecided. The wait therefore needs no new entry kind or stored field, survives a failover, and works at cluster format version 3.

| Option for "omit" | Result |
| --- | --- |
| Drop the parts | Rejected. The list is by partition and the doubt is by insert, so one flag would destroy saved rows. |
| Detach them | Rejected. The catalog would not know of the detach, `ATTACH PARTITION` would undo it, and nothing could discard the rows alone. |
| Void them | Chosen. Their files go to salvage, which applies the same `FindDoubt` and holds them. 76083bc applies the entry identically. |

| Option for an earlier TTL | Result |
| --- | --- |
| Record each shard's expired ranges in the catalog | The former design. It gave the exact result in the common case, and a wrong one in six others. It needed a second record for backup loads, and made `MODIFY TTL` depend on every shard twice. |
| Evaluate the earlier TTL on the parts | Not built. It would shorten the list, but needs the old definitions, the data, and the time at which the lost leader last ran. |
| Doubt all rows from before the change | Chosen. The catalog derives `TTLReplacedAt` from its entries, so it also covers changes by earlier releases, and statements that did not finish. |

**Cost.** `--from-parts` stops for every table that has rows from before a change of its TTL, or an insert of which one partition was dropped. `--void-missing` stops whenever a lost block number
also occurs in another partition, which merges and combined inserts make likelier than a split insert. Each case takes one more command.

The manifest does not say whether the present uncertain period began with a flag. A new summary field would have needed format version 4, and a second rule for version 3. The leader instead
looks in its retained log for an insert or a confirmed change since the last forced epoch, and waits if it finds none. A restart of a whole shard that has missed `REMOVE TTL` so resumes alone.

For LOSS-31 the plan was to record all detached ranges, or their absence, in several catalog entries. That proves nothing about discarded *drops*, which a stale replica can undo too. So every
file from before the discarded operations is unproven unless the existing record names it, and the limit of 4,000 ranges only lengthens the list.

`--void-missing` finds the other partitions of an insert by their block number. The first version missed those that a retry had written after a drop, so the range now extends across tombstones.

**Left.** It does not extend across those of the TTL, which would list every part of such a table, so it misses a partition that was loaded again after its expiry. A change of the TTL under 7db1556 is not in the catalog.

## Two forced restores

The plan was a random ID and a list of ancestors in each forced epoch start. Both exist already: an epoch has an 18-bit nonce, and the manifest lists the epochs of its history. A vote now carries the last 256
up to its forced epoch. That stores nothing, and also orders the forced epochs of earlier releases. Its price is that the choice is not remembered: if all replicas restart before the abandoned one has
caught up, the shard asks again.

A flag of its own was not needed. `--assume-lost` already means "give up what only this replica has", and used to be ignored for a replica with a journal. A first version accepted any use of it as the choice,
but the old test showed why not: the operator names a replaced disk of the later branch, and so selects the earlier one. The flag must name *every* journal of one side, and not both sides. Seed 1121 then waited
forever, because the simulated operator named all three replicas. It now follows the command in the status.

Two copies of the catalog that each have a forced generation are chosen by `--keep-catalog`. A dry run of the adoption on all nodes before the real one failed in seed 59 of the catalog's
simulator, so each node refuses by itself instead.

**Tests.** `unprovenScenarios` and their mutations in `test/simulation`, the catalog's scenario `two-forced-generations`, and `unproven_test.go`, `expired_rows_test.go` and `detached_rows_test.go` in `test/faults`.

## A flag of its own for the choice between two histories

The first version took `--assume-lost` for all replicas of one history as the choice. Seeds 2701006469 and 2701009978 of 10,000 new schedules then adopted the
earlier history although the later one had answered. In the first, the operator named a replica that was down, and it started 0.35 s later with the later
history. Before this rule a replica that returned in time made the flag harmless, and the oracle still requires that.

| Option | Result |
| --- | --- |
| Let the oracle accept the loss, because the flag permits it | Rejected: the operator had not seen the choice. |
| `--keep-history NODE`, like `--keep-catalog` | Chosen. `--assume-lost` waits, and both seeds, and the four that 50,000 further schedules found, pass without a change of the oracle's rule. |

## Two attempts of 9e569eb in merged parts

`--from-parts` first listed two attempts ([LOSS-55](bugs/LOSS-55.md)) only if their block ranges were disjoint. A record in a merged part has the range of the whole part, so an overlap proves nothing. Under a partition key
with a nondeterministic default it now lists every insert of several partitions that has neither an assignment hash nor digests. That includes single attempts and supplied keys, and costs one `--keep-unproven`.
A first version also listed inserts with a random block ID, which have no digests in any release, but only one attempt.
Under any other key both attempts have the same rows in each partition, so an overlap lists nothing. The key comes from the catalog's definition, which the inspection compiles only if it has found such a record.
`TestFromPartsListsStoredInsertUnderVaryingKey` fails without the rule.
