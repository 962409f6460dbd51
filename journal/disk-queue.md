# No disk call under the mutex of a group

## Problem

The goroutine of a group renamed files, wrote its journal and looked up block IDs under the group's mutex ([HANG-40](bugs/HANG-40.md)). One stalled call
stopped its ticks, so the replica answered no status and could not notice the stall and hand over. The file set's own mutex was held during renames too, and is taken under the group's.

## Options

| Option | Result |
| --- | --- |
| The same goroutine makes the calls after it releases the mutex | Not built. The status would answer, but no tick would run, so no handover. |
| An ordered queue behind the state machine | Chosen. |
| A lookup that misses returns "not loaded", and the machine repeats the event | Not built. A commit releases its ticket after a failed lookup, and a restore would see staged rows as missing for a moment. |
| Keep the ID of every staged file in memory | Not built. Each follower would make one more lookup for each part. |

## Design

| Rule | Reason |
| --- | --- |
| `diskqueue.Queue` runs renames, directory syncs and journal writes in the order in which they ran before, and nothing after an error | Every ordering on the disk is unchanged. |
| Messages and replies do not wait for the queue | They never relied on an unsynced write. A crash that loses the end of the queue is a state that a power loss could leave before. |
| `runLocked` and `waitUntil` flush the queue after they release the mutex. `readState` and `waitForState` do not. | Code that pins a file and opens it stays right by default. Only status, handover and reads opt out. A read waits 5 s, and then fails over. |
| A listing that must match the machine's state is a call in the queue | Outside it, a merge could delete a file between the two, and a restore would report its rows as lost. |
| The event loop waits, without the mutex, when 131,072 calls are queued | It bounds the memory of a replica whose disk stays stalled. |
| The journal caches the records of queued writes, and the values of the last 16,384 reads | The caller of a reservation reads its IDs before the event, and the commit finds them there. |

**What can still wait under the mutex.** An ID that nobody has read before, such as that of a staged file which arrives after its entry, is read by another goroutine while the machine
waits for up to 1 s. After that every miss fails at once until the read returns, which is the impairment of an unreadable index. Log lines are also written under the mutex.
A snapshot for a query still visits each partition, and a status each part.

## Cost

`lodestone drill --coordinators 1 --backlog-rows 4000000 --batch-rows 1000 --connections 32` on four cores of a machine with a load of 50 to 110, alternating, with seeds 1 to 3.
The differences are within the noise.

| CPU-seconds per million rows (seconds to current) | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 76083bc | 3.55 (5.7) | 3.73 (6.8) | 4.07 (6.8) |
| The commit before the queue | 3.27 (5.1) | 3.51 (5.6) | 3.90 (7.0) |
| With the queue | 3.67 (6.3) | 3.22 (4.9) | 4.24 (7.7) |

## Size of `replica.group`

| | Methods | Files with methods | Fields | Lines of the package |
| --- | ---: | ---: | ---: | ---: |
| 76083bc | 122 | 33 | 41 | 8,176 |
| Without `recovery`, `partstore` and `diskbudget`, and with the queue | 101 | 23 | 40 | 5,936 |

`partstore` took no method of the group, because the file set was a type already. It made its lock private. Fetches, merges and snapshot transfers still are methods of the group.

## Tests

`TestNoDiskCallHoldsMutexOfReplica` checks the stack of every call. `TestReplicaWithStalledCallAnswersStatusAndHandsOver` stalls eleven kinds of call in turn.
`TestLeaderWithStalledBlockIDReadHandsOver` and `TestReplicaWithStalledRenameRefusesReadsAndReportsIt` cover lookups and reads.
`TestExpectedFailureLookupWithoutPrefetchWaitsForStalledDisk` shows the wait that remains, in the journal alone.
