# A million schedules

**Problem.** The first 6,000 schedules passed. The [protocol's model](restore-design.md#a-model-before-the-code) had needed up to 1.2 million to show some holes.

## First run: five faults

It was stopped before its end, after 99 failures.

| Fault | Why it was missed | Fix |
| --- | --- | --- |
| Two replicas that were behind the registry's checkpoint elected a leader without the third, which alone had the block IDs. A retry was doubled. One old disk was enough. | The first design took this path to mean two lost disks. | The group waits for the third replica. |
| The same with that replica assumed lost. The first fix let this case through. | | The journal is adopted instead of the registry, so the later rows return through salvage. |
| Salvage left out a dropped partition of an insert, so the client's retry was a duplicate without those rows. | The index had no fact about that partition. | The entry recorded the skipped partitions. The partition count below has replaced that. |
| `--from-parts` with only staged files gave a history at index 0. Followers never installed it, and removed their staged files. | | That history starts at index 1. |
| A replay waited, as a duplicate, for rows that no replica held. The operator voided them, the wait ended with success, and salvage deleted the only copy. | "No gap" was taken for "held". | A void ends such waits with an unknown outcome. |

Their seeds were kept as regression tests at first. A seed stops reaching its fault as soon as the code draws one random
number more, so [scripted scenarios](simulator-mutations.md) have replaced them.

## Second run: 73 failures

| Schedules | Cause | Fix |
| ---: | --- | --- |
| 6 | A staged file arrived after its entry and a merge of that entry's part, so it was never placed. The other two disks were then lost, and the void removed the last copy. | See below. |
| 3 | `--from-parts` recovered some partitions of an insert, and the retry was a duplicate. | Parts, entries and facts record how many partitions the insert has. |
| 10 | A merge on an abandoned branch held the only copy of an expected part, and was detached. | Such a file stays in the inventory while it overlaps a missing part, so a void salvages it. The simulator runs the server's extraction. |
| 1 | The simulator destroyed a merged file, and counted its sources, whose removal only awaited a sync, as the surviving copy. The rows were damaged on all three disks. | The simulator does not count those files. |
| 53 | No convergence within a minute. In those that were traced, a merge had been given a delay of up to 60 s just before the faults stopped, or detached parts counted toward the part limit and blocked a replay. | That delay now ends with the other faults. Starting the minute at the merge's end was tried first, and a review by another model rejected it as looser. Detached parts are not counted. |

Only one or two schedules of each row were traced; the others are assigned by profile and message, and passed after the fix.
The wrong guess was that the 53 showed slow merge planning. The trace had no merge at all for 55 s, and then all at once.

With these fixes, schedules 0 to 999,999 passed. They passed again on commits 3909325 and cc0f649, after the simulator had gained combined inserts,
staging that is cut short, and the stricter end of slow merges. Each run took under 5 minutes on 640 cores.

### Which partitions a retry writes

1. *List the dropped partitions in the verdict* (the first design). It knows only the partitions that some entry named, so
   each new way to lose one needed another list: skipped, replayed, and next the unrecovered.
2. *List the saved partitions, and let the writer write the rest.* It needs no list at all, but doubles the rows when a
   default such as `now()` moves a retry to another partition. Not built.
3. *The same, with the insert's partition count* (chosen). An insert that has that many partitions is a duplicate, whichever
   they are. It costs 4 bytes for each insert in a part, removed both lists, and also ended the doubling of a replay under `now()`.

Reading that code showed one more hole, which no schedule had hit: a commit accepted *partial* where the reservation had said
*duplicate*, so a void between the two was acknowledged without its rows. The ticket now keeps its verdicts, and they must not change.

### Placing a staged file without its entry

1. *Keep staged files while the partition lacks rows* (the first design). Nothing ever used them, which a surviving mutation
   had been saying all along.
2. *Salvage them after a void.* Not built: it would replay refused attempts.
3. *Search the retained log* for the file's digest. It passed the million schedules, but a scripted scenario still lost rows when the
   replica got its manifest by snapshot.
4. *Extract by block ID.* Not built: a refused attempt of the same block has another digest, and the mismatch detaches the
   part's good sources.
5. *Look the ticket up in the block ID index* (chosen). The file's name has one of its block IDs, and each fact has the ticket's
   sequence. The lookup is exact, reads no part file, and runs only for a file that would otherwise be deleted.

## Later runs

| Commit | Schedules of a group | Schedules of the catalog | Failures |
| --- | --- | --- | --- |
| cc0f649 | 0 to 999,999 | | 0 |
| df55f69 | 0 to 299,999 | 14,000 | 0 |

## An oracle that is exact through forks

**Problem.** The oracle modelled one log, and checked almost nothing in a schedule that could fork. The simulator also had its own
salvage and insert client. The fork, void and evidence rules had just been replaced, and had passed only directed tests.

**Design.** The oracle keeps a model for every entry of every branch, and checks each as it is applied. Whether a row is dropped follows from
the text of the statements. `mayLoseEntries` states the fault model from the true state of the disks and of etcd. Copies of a row are
counted when a fault takes one, so the product is to blame if it deletes the last one afterwards. A schedule costs 0.03 CPU-seconds
instead of 0.2. It was about 0.05 before `GOGC` was raised to 400; the other changes were not measured separately.

The catalog runs on goroutines, so the simulator drives its package `consensus` with its own I/O. Its first entry, its files and the
transfer of entries are modelled, and so is the sequence of steps in a round and in `--abandon-ddl`.

| Fault | Found by | Fix, and its mutation |
| --- | --- | --- |
| A block ID that was read from a merged file stopped counting if the file spanned a TTL tombstone. A retry doubled the rows. | 1 of 1,300 schedules | `file-record-spans-tombstones` |
| Merges ran before the inspection of a history from part files. Dropped and detached rows became visible. | 3 of 6,500 | `no-merge-before-inspection` |
| That history quarantined or deleted a returning file that it had never adopted. | 3 of 3,900 | `rebuild-salvages-unexplained`, `rebuild-salvages-covered` |
| The first fix trusted what a replica had served under its old journal. | 1 of 30,000 | `rebuild-forgets-served-files` |
| Such a file became the survivor of a void. | 1 of 30,000 | `rebuild-has-no-old-survivors` |
| It also made a replica quarantine an intact source of the same merge, which was then voided. | 1 of 75,000 | `rebuild-keeps-later-sources` |
| The head of that history was the position of the newest file. A journal that returned with that position never caught up. | 3 of 13,000 | `rebuild-has-own-position` |
| A journal from before it kept the block IDs of rows that it lacked. | Reading | `rebuild-ignores-old-records`, `rebuild-shares-no-records` |
| It kept two attempts of one insert in different partitions. | Reading | `inspection-voids-moved` |
| Another entry overtook a void, which then reported rows that it had not removed. | 6 of 1,300 | `void-waits-for-replacements` |
| Two TTL tombstones were joined across voided rows, and a returning copy was deleted. | Reading | `no-join-within-void` |
| The same, because a void added its tombstones one at a time. | 1 of 6,500 | `void-adds-tombstones-together` |
| A void kept an expired file that a lagging replica had listed. | 1 of 60,000 | `dropped-file-is-no-survivor` |
| A history from part files was not uncertain after `--abandon-ddl` had given up the start of its group. | 1 of 60,000 | `Rebuild` sets the flag. No scenario has voters, so it has no mutation. |
| A fork never committed if its followers had applied more than its leader. They took its manifest for an old one. | 1 of 1,300 | `Append.Abandoned`; `abandoned-branch-is-replaced` |
| The replacement disk of a new group was never admitted, and was no voter after a restart. | 2 of 28,000 | `new-disk-of-new-group-rejoins`, `new-group-follows-again` |
| After two forks, extraction took another attempt's rows for the logged ones. | 1 of 30,000 | `extraction-checks-attempts` |
| Both branches merged one range, one after a TTL drop. The replica with the shorter file never fetched the part. | 1 of 30,000 | `salvage-shorter-merge` |
| The same with the TTL drop on the adopted branch. The longer file was quarantined, although it was the only copy. A history from a checkpoint had no block IDs for extraction, so a void lost the rows. | 1 of 200,000 | `salvage-longer-merge`. The replay also returns the expired rows, until the TTL removes them again. |
| Frequent requests started every heartbeat and check, so an otherwise idle leader never reached its idle deadline. Without ticks it planned no merge and released no ticket, and the part limit blocked salvage. | 1 of 200,000 | The last tick bounds the deadline; `leader-ticks-during-requests` |
| Voids separated 42 parts, at a limit of 40. No merge spans a void, so the partition refused inserts and salvage for ever. | 1 of 200,000 | `part-limit-excludes-separated-parts` |
| One answer stood for two blocks with one ID. Two conflicting files made salvage fail for ever. | 1 of 3,900, and reading | `moved-block-decides-no-other`, `replay-batch-has-id-once` |

The oracle was wrong about as often. It took a late answer for a claim about a later reload, a merge in flight for an idle write, and the
unadmitted disk of a new group for an intact one. It also rejected the quarantine of a merged file that a void had split into survivors.

### What the oracle accepts

- A replay is a duplicate if the history has some rows of its block ID in other partitions, even if others were dropped or voided. Salvage then removes its file.
- A replay whose token was used for other values meanwhile is set aside.
- Equal inserts without a token, on two branches of a fork, can get the same generation. Salvage keeps one.
- Rows that DDL given up by `--abandon-ddl` has dropped, detached or attached can be in either state.
- A staged file counts as a copy only beside its journal entry and the other parts of that entry.
- A copy of etcd's data directories can also fork a group with two empty disks, and not only with an old one.

## 20,000 schedules on efb3204

Two of the seeds from 960,000,000 end with `no convergence: no insert succeeds`, as they do on ae6e74a. The simulated operator caused both, which [TEST-08](bugs/TEST-08.md) has fixed.

| Seed | Trace |
| --- | --- |
| 960005023 | A second forced generation gets a lower table version than a leaderless shard has logged. The simulator lacks the second comparison of `--abandon-ddl` ([TEST-04](bugs/TEST-04.md)). |
| 960011804 | After two forced restores the shard waits for r3, and says so. The simulated operator assumes r1 and r2 lost. |
