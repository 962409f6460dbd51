# Verdicts, routes and tickets have their own packages

## Problem

Half of all loss and wrong-answer bugs came from insert identity. One function, `Manifest.DeduplicateAt`, with a cyclomatic complexity of 47, decided tokens
and equal inserts alike, so each fix for the window could change the verdict of a token. Tickets were methods of `replication.Group`, and the shard of an ID
was chosen in `statements/ingest`, which the simulator does not run.

## Decision

| Package | Has |
| --- | --- |
| `protocol/identity` | `Kind`, the ID of a token, the shard of an ID, and the verdict for the records of one insert |
| `protocol/identity/window` | Which records of equal inserts belong to one insert. Only `Content` reaches it. |
| `protocol/reservation` | Tickets, block IDs in flight, the part limit and the checks of a commit. It takes the leader's state as one value. |

Both kinds return a `manifest.Match`, so the comparison of partitions and the search for expired rows exist once. The match of a token takes 6 lines.

`Block`, `Verdict` and `BlockWrite` stayed in `protocol/manifest`. Entries embed their fields, and 60 files name them, so a move would have changed every caller and no dependency.
The kind is derived from a block, and not stored: a stored kind needs a new field in entries and part files, and old records would need the derivation anyway.

| Type | Methods at 76083bc | After this change alone |
| --- | ---: | ---: |
| `replication.Group` | 212 | 207 |
| `manifest.Manifest` | 62 | 42 |

`Group` lost only 5, because it keeps four methods that describe the shard and turn a grant into a reply, and the leader's clock. Its insert code fell from 453 lines in four files to 67.

## The move changed no verdict

Before the old function was deleted, both decided 5,000,000 blocks: 25 in each of 200,000 random histories with drops, detaches, TTL drops, voids, rebuilds, refusals, lost records
and entries in flight. Every verdict and every list of existing rows was equal. The test was not kept, because it needs the old code, and [the next change](window-edge.md) alters verdicts on purpose.

| Kind | New | Partial | Duplicate | Conflict | Moved | Ambiguous |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Random | 84,855 | 17,658 | 173,497 | 108,629 | 31,277 | 0 |
| Token | 254,961 | 48,214 | 477,851 | 382,118 | 84,815 | 0 |
| Content | 1,710,902 | 83,880 | 872,616 | 373,027 | 146,447 | 149,253 |

The move of the tickets changed one answer: a commit whose ticket has expired, at a leader that takes no inserts, now gets the reason for the latter. Both are retried.

## The simulator

Its block IDs were counters, so the replay of an insert without a token looked like a token. They now come from `MakeTokenID` and `MakeContentID`, and random inserts and
their retries go where `SelectShard` sends them. It still gives no insert an alias or an origin ID, because its oracle tells equal inserts apart by generation.
The unit tests of `protocol/identity` and the fault tests cover those.
