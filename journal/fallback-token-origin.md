# Linking the attempts of one insert_fallback_token

## Problem

An attempt has three IDs: of its values, of its bytes, and of its token with its bytes. A default such as `currentUser()`, or one that derives from `now()`, enters the first two. A retry in
other bytes then shared no ID with it after the window ([WRONG-81](bugs/WRONG-81.md)), and a salvage could not derive one ([WRONG-98](bugs/WRONG-98.md)).
No retry that counts once in 76083bc may be doubled, even if its attempts reach both builds.

## Options

All but the last were rejected by reading.

| Option | Why not |
| --- | --- |
| Treat it as an ordinary token | The token selects another shard than the values, so attempts on two builds are both stored. Standard input that is loaded twice would count twice. |
| Make the token alone the third ID, after finalization | With a derived default, attempts on both sides of the finalization share no ID. |
| A fourth ID in the insert record | It needs another part format. |
| A fourth ID only in the log | The index loses it when it is read from files. |
| Derive the origin ID from the token and the values, and index it | Chosen |

The origin ID was 64 random bits in every record, and already means "the same insert". 76083bc stores and compares the derived one like any other. It covers only the half of the value hash that the
record of a token has, so a salvage or a load can derive it, also from a record of 9e569eb.

64 bits collide among 10^8 inserts of one shard with a probability of 3 in 10,000. A match therefore counts as a duplicate only if a digest confirms it, and otherwise gets code 117.

## What went wrong

- The leader first refused every insert whose origin had rows outside its window. By reading, that also hit a node's own second attempt after an unknown commit. The rule now needs other digests too.
- A lookup recognized a dropped attempt by an origin other than its own, which a derived origin hides. Lookups now send a random one.
- A record with origin 0 and a request ID exists: a retry of 76083bc inherits that from a dropped insert of 9e569eb. All of those would have shared one index key, so they get none.

## Cost and limits

An insert with a fallback token has four index records instead of three. A retry with such a default makes up to three more reservations. Neither was measured.
An attempt that has inherited the origin of a dropped, equal insert with another token keeps both bugs.

## Attempts that 76083bc has saved

Their origin is random. Both bugs were reproduced with that binary, and they differ in what the records show.

**The salvage (WRONG-98) holds the insert.** The lost attempt has the ID of its token, and its record says that this is a fallback token. Only the retry cannot be found. In a table that was created before finalization, a salvage therefore
holds each such insert from before the last change of the columns, if the table has dropped one. That includes inserts without a retry, and every token of 9e569eb, which did not record the kind. No insert of a client is refused.
`TestSalvageHoldsFallbackInsertThatPreviousReleaseCanHaveSavedAgain` has 2 rows for 1 without the rule.

The first rule ended at finalization, so a node that `--assume-lost` had omitted from that could still double the insert. A table from before it has no `DigestKeyID`, which now selects the hold.
Clusters that never ran 76083bc are not affected. In an older table the hold also hits later inserts, because nothing records whether a drop preceded the finalization.

**The retry after the window (WRONG-81) cannot be told from a distinct insert.** The record has the token only in the request ID, a hash of the token and the *unscoped* hash of the input. Its alias and its input digest
are SHA-256 hashes of the user and the input's hash, so neither gives that operand back, and a retry in other bytes cannot compute it. The record of token `a` and that of token `b` are thus alike to the retry of `a`. A random origin also looks like one
that derives from another token, so the record does not even show its release. A refusal would have to hit every equal insert with a new fallback token, at any age and in every cluster, which ends the window for them. That was too wide, as the next section shows.

By reading, the same holds in a salvage if 76083bc has identified the *lost* attempt by its content, and its retry has other bytes and another value of a default that derives from `now()`. That has no test.

## Two refusals until finalization

[A check](unfixable-cases.md#inserts-upgrades-and-clones) found that both remaining cases can be refused narrowly. Each refusal ends at cluster format version 4, so only a cluster in its upgrade from v0.3 has it.

**Other bytes after the window (WRONG-81).** An insert with a fallback token and a scope looks for equal values of any age. If its own lookups find nothing, a match gets code 117. `insert_is_first_attempt`, which `lodestone sql` sends, exempts a new insert.
That costs one more lookup, and refuses the equal inserts of other clients after the window. The check proposed to keep this for the life of the table. That was not chosen: a periodic insert with equal values would be refused for good, to catch a retry that has outlasted an upgrade.
`TestFallbackTokenOfPreviousReleaseIsRefusedInOtherBytesAfterWindow` fails without it, and its last part shows that such a retry is stored again.

**An asynchronous insert.** v0.3 identifies it by its content, and later builds by its fallback token, because the default of `async_insert_deduplicate` has changed. An upgraded node now refuses it with code 48 unless it sets that, so neither direction stores it twice.
The check proposed to keep the earlier default instead. On paper, that discards distinct equal inserts in a cluster that already runs v0.4 without finalization, and the switch of the default is again a boundary for retries.
An asynchronous insert without any token is not refused: from v0.4 on, each of its retries is stored again, also on one node. `TestAsynchronousRetryIsNotDoubledAcrossBuilds` stores 7 rows for 5 without the refusal.
