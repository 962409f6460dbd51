# Recovery steps that outlast their timeouts

## Problem

Fault 10 of [the history check](history-check.md) was a transfer that a 5 s timeout restarted forever. The random schedules cannot find
that kind, because each of their steps takes milliseconds. So an independent review looked for every step whose duration grows with the
data or the hardware, and whose restart begins from nothing. It found four, one of them in the fix of fault 10, and the run on
separate machines a fifth.

| Fault | Shown by | Cause |
| --- | --- | --- |
| A replaced disk never catches up under load | Real processes with 10 million block IDs and 2,600 one-row inserts a second: 5 manifests installed in 145 s, and no part fetched | A transfer scans the whole index, at 13 s for 10 million IDs. The leader meanwhile trims its log to 1 MiB, so the manifest is behind the log when it arrives. |
| A leader without a quorum keeps its epoch forever, so `--assume-lost` never runs | The simulator, 3 of 3 seeds | The first fix used the leader's `needsSnapshot`, which only one report clears. That report was lost. |
| No leader for 10 minutes when a journal sync takes 1.2 s | The simulator; 0.7 s passes | A campaign needs two syncs in sequence within 2 s. |
| `--from-parts` never ends with 30,000 parts on a link of 8 Mbit/s | Real processes: none in 90 s, and 1.7 s without the limit | The file list must arrive within the same 2 s. **Not fixed:** 8 s did not help. By the code, the list also delays the heartbeats on its link, and each repeated seal queues another. |
| No leader at a round trip of 450 ms, or while a rebuild fills a link of 20 Mbit/s | Separate machines: none in 31 groups for 43 s; 350 ms passes | A vote counts only within 300 ms. |

The first transfer to an empty disk also ran to its end and was discarded, because the epoch changes at once to admit the replica. That doubled
the time, from 30 to 61 s.

## Options

| Option | Verdict |
| --- | --- |
| Accept a manifest from an earlier epoch | Rejected. After a fork it is on an abandoned branch, and the follower cannot tell. |
| Index the block IDs by position too, so that a second transfer is short | Not built. Every insert would write a second key, for a rare event. |
| Keep the log for a follower that answers, up to 64 MiB | Chosen. At an estimated 150 bytes for an entry, that is about 400,000 inserts during one transfer. The leader's memory at that limit was not measured. |
| Clear `needsSnapshot` on any later report | Rejected. A transfer that fails again and again would still keep the epoch. |
| Every report says whether a transfer is running and none has failed | Chosen. A lost report is then harmless. |
| The sender checks its epoch every 4,096 IDs | Chosen, against the discarded transfer. |
| A longer fixed seal timeout | Rejected. A voter with a stalled disk delays every election by that timeout. |
| Double the seal timeout after each failure, to 8 s | Chosen. More would not help, because a leader needs an acknowledgement within 5 s. |
| Double the vote timeout in the same way, to 2.4 s | Chosen. The first attempt, and so an ordinary failover, is unchanged. |

## What the scenarios added

Each rule has a scenario in `test/simulation/scenario_progress_test.go`, and a mutation that it detects. Two of them changed the fix:

- The scenario with a failing transfer still failed. A follower that answered but was behind the log counted as the quorum. It no longer does.
- With the longer timeout, a candidate whose own disk had stalled blocked the others for up to 16 s, in 5 of 20 seeds. It now waits 2 s before its
  next campaign. The first bound of that scenario, 5 s, forgot that the next candidate also waits 2 s for the stalled voter.

## Afterwards

| Case | Result |
| --- | --- |
| A replaced disk, 10 million block IDs, 2,400 inserts a second | In sync after 39 s, with one manifest |
| Round trips of 450 and 600 ms | All 37 groups had a leader after 4 to 6 s and 6 to 10 s. `lodestone status` still timed out on running processes. |
| Two erased disks in each shard and the ensemble, at 20 Mbit/s for three clusters | **Still fails:** 6 of 7 groups had no leader while the cap lasted. No row was lost. The probable cause is the fixed 400 ms of silence and 2 s to connect. |
| The same for one cluster, with fetches capped at 1 MiB/s | Leaders within 1.5 s, but they kept changing. Two things changed at once, and the capped rebuild was not run to its end. |

A node with a stalled disk still sends heartbeats, so it is not treated as dead. A transfer of block IDs cannot resume, and the first fault returns
if more than 64 MiB is logged during one. [LEAD-10](bugs/LEAD-10.md) has since fixed that and `--from-parts`, and [HANG-02](bugs/HANG-02.md) the stalled leader.
