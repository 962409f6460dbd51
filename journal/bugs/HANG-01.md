# HANG-01: a drain beside dashboards collapsed

**Found by** [the drill as an ordinary client](../ordinary-clients.md) on 120 nodes, and by an independent load test.

## Reproduction

Two shards on ten CPUs of one machine. `taskset` binds the three nodes of shard 2 to one CPU as they start, and everything else to the other nine.

    lodestone drill --shards 2 --coordinators 1 --node-cores 2 --parts 200 --lag-rows 20000 --backlog-rows 6000000 \
      --batch-rows 4000 --connections 32 --query-rate 20 --timeout 120s

Other jobs kept the load average of the 32 cores at 70 to 1,100, so the times are rough. On 9e569eb thousands of inserts got codes 242, 285 and 319.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| Any number of scan threads ran, so heartbeats, inserts and merges waited. | One slot for each core. A worker gives its slot up before it can wait for a client, and loses it after 100 ms. |
| All queries shared the cores, so each passed its client's timeout and was repeated. | No scan starts while four short ones wait. After 5 s it gets code 202, and moves to another replica. |
| Nothing slowed the writers of other shards. | Above 1,000 parts the leader gives each reservation a later start, 1 ms for each further part. Beyond 3 s it refuses. |
| The part limit was checked after staging. | The reservation names its partitions, and is refused instead. |
| One lost release kept all later refused files for 10 minutes. | Tickets expire after 1 minute, and [are renewed](HANG-18.md). |

**Failed attempt:** ordering the workers by a deadline that advanced with their use. Scans that arrived together all started. 200 dashboard clients then got
212 to 223 answers, because none moved to another replica. Its drains passed, four times of four.

## Results

| Build | Current, s | Live insert p99, s | Dashboard p99, s | Most disk use, GB |
| --- | --- | --- | --- | --- |
| 9e569eb | Never, three times: a query had no answer for 120 s | 46, 53, 51 | 74, 72, 65 | 2.2, 2.2, 2.3 |
| Fixed | 34, 38, 55, with every row verified | 0.8, 2.8, 3.6 | 51, 64, 81 | 2.3, 2.3, 2.1 |

One more run of the fixed build failed before its drain, in `CREATE TABLE`, at a load average above 1,200. The queries exceed what the slow shard can answer, so their
latency includes retries. This collapse comes from the queries: no partition was seen above 1,000 parts, and no disk filled.

## Cost

- The first slots caused [HANG-24](HANG-24.md) and [HANG-25](HANG-25.md), and missed aggregations ([HANG-26](HANG-26.md)). Those entries have the current rules.
- With `--backlog-rows 15000000 --batch-rows 2500 --query-rate 4`, the throttle held the slow shard at 1,013 parts. The drain took 50 s against 44 on 9e569eb, and the
  dashboard p99 was 1.7 s against 0.6. That is one run each, with the first ordering of scans.
- 200 dashboard clients on one node get 469 and 532 answers, against 561 and 614. The slowest insert beside them takes 0.1 s, against 7.2 and 4.2.
- Queries can get code 202. `max_threads` above the core count no longer adds concurrent reads, which was not measured on a cold disk.
- The part limit can be exceeded by the reservations that are open when it is reached.

**Tests.** `TestOverloadFinishesSomeScansAndRefusesOthers`, `TestShortScanPassesLongAndBlockedOnes`, `TestOnlyLargeScanWaitsForSlot`, `TestOnlyLargeInsertIsThrottled`,
`TestWriterWaitsForDelayAndRenewsTicket`, and the scenarios `merges-are-behind` and `only-renewed-ticket-lasts`.

## Staged files beside a long build

A writer deletes the files of an insert that it refuses. Those of a writer that has died, of an unknown outcome and of an attempt that was repeated waited for the ticket floor, which cannot pass a renewed ticket.

**Fix.** If the oldest ticket has been renewed for 10 s and a later one was abandoned, the leader logs `ClosedTickets`: the next sequence, and the open ones below it. It comes from the same set as the floor, so it is as safe.

**Wrong guess.** The first version did not require a renewal. Seed 190 of `TestGrowthSchedules` then found an idle group that logged the entry, although its oldest ticket was about to expire.

**Options, judged by reading.** A list of the abandoned tickets would grow with the failures, and the open ones are few. A new ticket for the long build would rename files that it is already sending. A call to the replicas would miss one that is down.

**Cost.** A stored field of cluster format version 5, and at most one entry in 10 s. Above 1,024 open tickets, the entry covers those before the 1,025th.

**Test.** The scenario `long-build-keeps-no-abandoned-files`.

## Repeat after streamed queries kept their slots

The same drill passed three times of three, in 69, 62 and 65 s in total, with every row verified on all six replicas. Its most disk use was 2,278, 2,404 and 2,400 MB.
The live insert p99 was 0.8, 0.7 and 1.3 s, and the dashboard p99 42, 37 and 36 s.
