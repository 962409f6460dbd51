# Measurements of earlier builds

[Performance](../docs/performance.md) has the present figures.

Every figure is from one run unless it says otherwise, on virtual machines with AMD EPYC processors whose speed varies up
to 2x between runs. **Bold** marks a required target that is missed. A drill has `--routing shard` unless it says otherwise.

Apart from the first two sections, the figures are from 9e569eb or earlier builds. They lack the cost of the [later fixes](../CHANGELOG.md#v03), such as a second `fdatasync` for each
sync of the journal.

## 120 machines with ordinary clients

120 storage machines with 2 cores and `limits.memory_mib = 2048`, 5 coordinators and 20 generators with 4, 2 ms apart, with TLS between the processes. The median machine lost 11% of its CPU time
to other tenants, and the worst over 50%. The [commands](../docs/drill.md#on-separate-machines) had `--reference --degraded 15s --outage 15s --routing balanced`. One replica of each shard was down
from 13 s before the wipe until 3 s after it. Each build ran once on the same machines. All rows of 331226eb were verified.

| Figure | v0.3 | 331226eb | Required |
| --- | ---: | ---: | ---: |
| Time to current, s | 218 | **122** | 55 |
| Writes resume, slowest shard, s | 4.3 | **1.6** | 1.5 |
| Failed attempts other than code 242 and lost connections, for about 310,000 inserts | 355,461 | 225 | Under 1% |
| CPU-seconds per million rows | 6.77 | **3.58** | 2.0 |
| Live insert p99, ms: steady; in the drain | 352; 19,059 | **312**; **577** | 100; 400 |
| Dashboard p99 in the drain, s | 16.8 | **3.0** | 1.5 |
| Bytes fetched / bytes lacked, of about 2 GB | 1.00 | **1.02** | 1.0 |
| Registry transactions of a shard | 5 | 7 | 15 |
| Stored bytes per row; peak memory of a node, MB | 41.9; 1,597 | **41.75**; 1,660 | 41.7; 2,147 |

The median node is a quarter idle. Loaders that keep their order follow the shard with the slowest machines, so these times depend on the neighbors: an earlier build
took [72 s on other machines](120-machines.md).

| Further runs on those machines | Build | Measured | Required |
| --- | --- | --- | ---: |
| The rate with one shard dead; frozen; paused for 240 ms of every 250. Each lasted 15 s, and is compared with the rate before it. | f4c29138 | 101%; 92%; 87% | 85% |
| The longest stall of a shard when a zone is killed; returns | f4c29138 | 1.6 s; 1.5 s | 2 s |
| The same when a zone is frozen; resumes | f4c29138 | **7.6 s** in one shard, 1.3 s in the next; 1.0 s | 2 s |
| Time to current with `--rollup`, against the same build without | 4ca0f3ca | 1.17x | 1.25x |
| Its dashboard p99, before the queue's deliveries had priority | 4ca0f3ca | **17 s** | 0.4 s |
| Five large aggregations over 3.6 billion rows, beside live inserts | e9b06a67 | 27 to 65 s each | They finish |

999 nodes ran on the same machines, 8 or 9 on each, with `--backlog-rows 500000 --connections 2 --lag-rows 20000 --live-rate 1000 --live-batch-rows 500 --query-rate 0.5` and parts of 10 rows.
Each run verified all rows. The machines are saturated, largely by TLS handshakes.

| Loss | Build | Parts on each replica | Writes resume: median shard; slowest, s | Required |
| --- | --- | ---: | ---: | ---: |
| Wipe | 67d36b3c | 30,000 | 10; **30** | 10 |
| Rollback | 331226eb | 2,000 | 4.8; **11.6** | 10 |
| Cold start | f4c29138 | 2,000 | 12; **35** | 30 |

The median of ten steady dashboard queries over 333 shards was **0.78 s** in the last run, against a target of 0.7.

## Compared with 76083bc

`lodestone drill --reference --pin --parts 300`, in alternating pairs on a machine with 32 cores and no AVX-512, whose host was contended in some pairs. [The journal](drain-cpu.md) has the runs.

| Figure | Ratio to 76083bc in each pair | Required |
| --- | --- | ---: |
| CPU-seconds per million rows | **0.53, 0.52, 0.67, 0.53** | 0.50 |
| Time to current on one disk | 0.63, 0.63, **0.82, 0.67** | 0.65 |
| Time to current on tmpfs | **0.57, 0.54, 0.66** | 0.50 |

Eight cores for a node are **2.1** times as fast as two, against a target of 3. With [5% late rows](late-rows.md), a drain of 10 or 20 million rows takes **3.3** or **4.1** times as long as in one partition, against a target of 3.

## Compared with 9e569eb

`lodestone drill --reference --pin` on an otherwise idle machine with 32 cores, three alternating runs each. Every run verified all rows.

| | 9e569eb | 8991484 |
| --- | --- | --- |
| Time to current, s | 21.6, 20.8, 23.9 | 24.3, 24.5, 24.4 |
| Writes resume, s | 0.20, 0.18, 0.14 | 0.17, 0.18, 0.18 |
| CPU-seconds per million rows | 2.06, 1.93, 2.16 | 2.40, 2.45, 2.33 |
| Insert p99, steady, ms | 19, 22, 19 | 22, 26, 34 |
| Insert p99 in the drain, ms | 92, 133, 382 | 94, 94, 97 |
| Dashboard p99 in the drain, ms | 365, 510, 722 | 825, 796, 685 |

## The reference drill, 40 shards

120 storage machines with 2 cores, 5 coordinators with 4 and 20 load generators with 8, 2 ms apart, with TLS between the
processes. Each replica has 30,000 parts. The live load is 2 million rows/s, and the backlog 2.4 billion rows. Each shard's
leader is killed before the loss and lacks 1.8 million rows. The [drill](../docs/drill.md#on-separate-machines) page has the commands; the
flags were `--reference --degraded 15s --second-table`. After every run, all 120 replicas held exactly the saved rows. The two runs with faults are of an
earlier build than the other two.

| Run | Damage | In the drain, each for 10 s |
| --- | --- | --- |
| Wipe | The table's keys are deleted, and restored by command | |
| Wipe with faults | The same | The etcd leader is killed. The machine of a shard's leader loses power. |
| Rollback with faults | All members restore one snapshot, from before a drop, a new column, a leader change and, in 29 shards, a log trim | The etcd leader is killed, and one storage machine loses power in the same second |
| Cold start | Every process is killed, and the page caches and the coordinators' disks are emptied. The clock starts with the processes. | |

| Figure | Wipe | Wipe with faults | Rollback with faults | Cold start | Required | Goal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Time to current, slowest shard, s | 75.0 | 74.4 | 78.2 | 96.2 | 120 | 60 |
| The same, median shard | 59.8 | 63.8 | 66.3 | 76.5 | | |
| Writes resume, slowest shard, s | 1.7 | 1.5 | 0.7 | 4.8 | 5; cold 30 | 1; cold 10 |
| Registry transactions per shard in the restore | 5 | 5 | 11 | 10 | 50 | 15 |
| Registry bytes per shard, kB | 516 | 517 | 91 | 528 | | |
| Bytes fetched / bytes lacked, which are estimated from a peer's parts | 1.00 | 1.00 | 1.00 | not measured | 1.1 | 1.0 |
| Bytes fetched by all replicas, GB | 3.0 | 3.0 | 3.5 | 3.7 | | |
| CPU-seconds per million rows, with coordinators, merges and queries | 2.75 | 2.78 | 2.90 | 3.68 | 4 | 2 |
| Live insert p99, steady, ms | **100.2** | 91 | **115** | 85 | 100 | 30 |
| Live insert p99, during the drain, ms | 367 | 750 | 693 | 428 | 1,000 | 250 |
| Insert p99 of a second table, which a wipe leaves undamaged, ms | 227 | 357 | 490 | 416 | 1,000 | |
| Longest insert stall of a shard, s | 0.57 | 1.85 | 1.89 | 0.66 | 2 | 0.5 |
| Dashboard query p99, during the drain, s | 1.8 | **3.1** | 2.0 | **5.1** | 3 | 0.5 |
| Peak memory of a node, MB | 1,231 | 1,619 | 1,416 | 1,269 | 2,000 | |
| Peak memory of a coordinator, MB | 361 | 476 | 464 | 276 | | |
| Elections in etcd, besides the one after a kill or a start | 0 | 0 | 0 | 0 | 0 | |

![Rows per second and backlog over time in the wipe with faults](earlier-drill.svg)

- The storage nodes' two cores are the limit. The nodes get about half of them; the virtual network, the virtual disk and other
  tenants take the rest.
- The dip at 72 s is each shard handing its leadership back to the preferred replica. The stalls of 1.8 s are handovers to a node
  whose etcd member was dead. These runs lack the probe with which a node avoids that; on one machine it cuts such a leader
  change from 1.3 s to 65 ms.
- Inserts that had been sent to the machine without power waited for the client's own timeout of 15 s.
- After a cold start, the queries over 3 s were all among the first 12 to finish. The probable cause is that the first campaign report on
  each replica reads the parts of its days from a cold disk.

### With clients that name no shard

On machines of the same sizes with `--routing balanced`, on 22e0072 with the change of f0c7898, the wipe is current after **122 s**, at **4.42** CPU-seconds per million rows. The slowest shard reached the limit of 5,000 parts,
and the p99 was **12.7 s** for dashboard queries and **1.9 s** for live inserts. These figures are without the [throttle and the limit on scans](#the-flood), which were measured only on one machine.
With `--query-rate 0`, on 0ba4f54, writes resume in 2.9 s, and the median and the slowest shard are current after 77.7 and 83.7 s,
at 3.17 CPU-seconds per million rows. A shard without a quorum, or with two slow disks, stops the whole backlog within 20 s (measured on 7db1556).
[The journal](ordinary-clients.md) has every run.

### One shard beside the first working version

`lodestone drill --reference --pin` gives one shard three pairs of cores of one otherwise idle 32-core machine. The versions
alternate. The host withheld CPU time during the later build's first and third run, whose times to current are derived from the reported rows per second.
The ranges of time to current and CPU time overlap, so on one machine a gain in them is not established;
[on separate machines](#one-shard-on-three-2-core-machines) it is.

| Figure | Later build | Baseline (commit b1667da) |
| --- | --- | --- |
| Time to current, s | 23.2, 20.4, 23.8 | 30.5, 23.1, 24.4 |
| Writes resume, s | 0.10, 0.25, 0.10 | 0.09, 0.15, 0.23 |
| CPU-seconds per million rows | 2.16, 1.87, 2.15 | 2.68, 1.82, 1.93 |
| Stored bytes per row | 41.7, 41.8, 41.8 | 41.7, 40.4, 41.7 |
| Live insert p99, steady, ms | 32, 23, 57 | 35, 31, 48 |
| Live insert p99 in the drain, ms | 128, 92, 126 | 250, 201, 222 |
| Dashboard query p99 in the drain, ms | 582, 404, 478 | 950, 763, 884 |
| Peak memory of a node, MB | 1,129, 1,123, 1,078 | 958, 835, 939 |

### Beside a registry with one key for each part

`go run ./bench naive-restore --config lodestone.toml`, on coordinators of the same size, with etcd's largest transactions and no insert load.

| Restore of 120 replicas with 30,000 parts | One key for each part | Lodestone, the wipe above |
| --- | ---: | ---: |
| Time | 62.0 s | 1.7 s |
| Transactions | 28,200 | at most 200 |
| Size | 1,058 MB added to the database | 21 MB written |
| Another client's p99 | 981 ms for one key | 227 ms for a whole insert, during the drain |
| Memory of a coordinator | 2,354 MB | 361 MB |

### Ingest capacity by shard count

The same machines: `lodestone drill load --reference --loss none --live-rate 0 --query-rate 0 --backlog-rows 30000000 --shards RANGE`.

| Shards loaded | Seconds until current: median, slowest | Million rows/s while all are loaded | Of linear | Million rows/s until the slowest is current | Of linear |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1, two different ones | 21.7 and 24.5 | 1.31 | 100% | 1.30 | 100% |
| 10 | 25.3, 31.7 | 11.5 | 88% | 9.5 | **73%** |
| 40 | 25.4, 33.1 | 46.4 | 89% | 36.3 | **70%** |

The target is 80%. The loss is the spread of the machines: the two shards that ran alone took 21.7 and 26.0 s among 40, and the slowest
of the 10 took 31.7 s there and 31.8 s among 40.

## 999 nodes

333 shards with 30,000 parts of 10 rows on each replica, which is 30 million files. 63 machines with 8 cores ran 16 nodes each; 5
coordinators and 8 generators had 8 cores. Each shard took 10 live inserts of 100 rows a second and a backlog of 500,000 rows, and
the second table took 5 inserts a second. All 999 replicas held exactly the saved rows after these runs.

| Figure | Wipe | Cold start, 2 live inserts a second | Required | Goal |
| --- | ---: | ---: | ---: | ---: |
| Writes resume, slowest shard, s | 10.1 | 32.7 | 15 for a wipe | 5 |
| The same, median shard | 7.3 | 5.7 | | |
| Time to current, s | 20.0 | 51.1 | | |
| Registry transactions per shard, and kB | 7, 594 | 14, 1,097 | 50 | 15 |
| Bytes fetched / bytes lacked | 0.99 | not measured | 1.1 | 1.0 |
| Live insert p99, steady and during the drain, ms | 147, 987 | 226, 5,897 | | |
| Insert p99 of the undamaged table, ms | 707 | | 1,000 | |
| Dashboard query p99, during the drain, s | 4.0 | 49 | | |
| Peak memory of a node and of a coordinator, MB | 447, 1,072 | 533, 1,707 | | |
| Elections in etcd, besides the first | 0 | 0 | 0 | |

A restore writes 455 kB for each shard, and the cluster paces those writes at 20 MiB/s, which sets the time to resume.
In the cold start, shard 1 took 32.7 s and every other shard under 15 s. It hosted the catalog in that build, and the TLS handshakes of all nodes
overloaded it. That run is of an earlier build, which paced at 64 MiB/s and read every footer for each kind of query.

In the steady state, with inserts of 10 rows (`--loss none --live-batch-rows 10`), etcd's load stops growing, because a shard
has one transaction outstanding and later inserts join the next:

| Inserts a second | Transactions a second | Inserts in a transaction | CPU cores of the five coordinators | Insert p50 / p99, ms |
| ---: | ---: | ---: | ---: | ---: |
| 3,330 | 3,200 | 1.0 | 12.5 | 43 / 835 |
| 13,320 | 6,600 | 2.0 | 15.7 | 117 / 1,073 |
| 26,640 | 7,700 | 3.5 | 16.7 | 110 / 464 |

The three runs are 20 to 30 s each. The second is of an older build, and includes listings of `system.parts`. The storage machines were
overcommitted, and lost up to half of their CPU time to other tenants. At 33,300 inserts a second, one of the eight generators timed out.

## Idle cost

Percent of one core, for 4 shards and 3 coordinators on one loaded machine; the range of three runs.

| Tables | A node | A coordinator | Memory of a node |
| ---: | ---: | ---: | ---: |
| 1 | 0.8 to 1.1 | 2.1 to 2.8 | 43 MB |
| 300 | 1.8 to 3.4 | 6.7 to 7.8 | 70 MB |

## Ingest against ClickHouse 26.7

`taskset -c 0-7 go run ./bench ingest --seed N` for N from 1 to 3. A cell is ClickHouse's insert time plus three times its merge
time, over the CPU time of Lodestone's three replicas and three coordinators; [the benchmarks](../bench/README.md) have the
method. It shows the median of the three runs, and the worst in parentheses. `--filter` split the cells over up to four sets of
8 cores of one 32-core machine, which ran at the same time. The target is 2x and the goal 4x.

| Rows | Rows per insert | Native | RowBinary | CSV | JSONEachRow |
| --- | ---: | ---: | ---: | ---: | ---: |
| `ads.events` | 100 | 5.89 (5.10) | 5.76 (4.94) | 5.47 (4.95) | 5.44 (5.28) |
| `ads.events` | 1,000 | 8.80 (8.71) | 7.31 (7.19) | 7.74 (6.82) | 7.90 (6.78) |
| `ads.events` | 10,000 | 6.35 (3.76) | 5.25 (5.05) | 5.10 (5.08) | 4.94 (4.24) |
| `ads.events` | 100,000 | 2.84 (2.19) | 2.92 (2.15) | 2.76 (2.35) | 2.92 (2.67) |
| `ads.events` | 1,000,000 | **1.53 (1.32)** | 2.47 (2.43) | 2.83 (2.71) | 2.69 (2.59) |
| Narrow | 10,000 | 4.37 (4.23) | 4.63 (4.06) | 4.64 (3.91) | 4.68 (4.17) |
| Wide | 10,000 | 3.79 (3.50) | 4.94 (4.89) | 4.30 (4.00) | 3.88 (3.71) |
| 1 kB strings | 10,000 | 2.64 (2.57) | **1.81 (1.68)** | 2.22 (1.78) | 2.44 (2.42) |
| 30 partitions per insert | 10,000 | 3.02 (2.54) |  |  |  |
| 30 partitions per insert | 100,000 | 3.36 (2.98) |  |  |  |
| 200 tables | 1,000 | **1.40 (1.37)** |  |  |  |

The geometric mean of the medians is 3.85x. Of the 35 cells, 18 reach the goal and **three miss the target:**

- **200 tables.** There is nothing to combine, so each insert pays for an etcd transaction and three files.
- **A million rows in Native, and 1 kB strings in RowBinary.** ClickHouse stops after merging about four fifths of the rows once, and
  Lodestone is charged for merging all rows into one part on three replicas. Which format of 1 kB strings misses varies between
  [series of runs](large-inserts.md#what-remains).

Stored bytes are 0.73x to 0.79x ClickHouse's for `ads.events` (41 bytes per row against 55, of which 24 are random IDs), 0.62x
for narrow rows, 0.64x for wide rows and 0.91x to 0.95x for 1 kB strings. The target is 1.0x and the goal 0.7x.

## Roofline

`go run ./bench roofline -- --pin --parts 300 --steady 1s --degraded 1s --outage 1s`, twice, at 3.15 GHz. It samples the servers'
call stacks with `perf` during the drain of 60 million rows, and sums each stage over the three replicas, kernel included. The
machine has no cycle counters, so cycles are CPU time multiplied by the measured clock rate.

A limit is the stage's bytes or values multiplied by the cheapest measured cost of an operation. In cycles per byte, those are 0.19 to
copy, 0.07 to hash, 1.17 to send and receive on loopback, 0.69 to write to a file, and 1.55 to write and sync. A pass over one
cached value costs 1.3 cycles, and a small synced append 250,000. The limits assume no cache misses and no newly allocated pages.

| Stage | Bytes/row | Cycles/row | Limit | The limit's basis |
| --- | --- | ---: | ---: | --- |
| Receive | 72 as LZ4, 133 decompressed | 231, 240 | 72 | Half a transfer, a checksum and a copy |
| Decode | 133 | 152, 177 | 25 | A copy |
| Hash | 161 | 52, 53 | 11 | One pass |
| Sort | 12 | 92, 90 | 13 | 10 passes: bounds, packing and 3 radix digits |
| Encode | 133 in, 45 out | 623, 701 | 124 | 3 passes over 18 columns; hashing the URL; 10 symbols at 5 cycles |
| Send | 2 x 45 | 214, 236 | 105 | Two transfers |
| Write | 3 x 45 | 459, 844 | 93 | Three writes |
| Fsync | 3 x 45 | 87, 100 | 116 | Three syncs in files of 1 MiB, so only an estimate |
| Log, with the coordinators | | 820, 987 | 151 | 6 synced appends for 10,000 rows |
| Merge: compute | 3 x 45 in, 3 x 42 out | 1,534, 1,759 | 387 | On each replica: 4 passes over 19 columns, a sort and 2 copies |
| Merge: files | 3 x 129 | 298, 470 | 245 | On each replica: read, write and sync, read back |
| Sum | | 4,562, 5,657 | 1,342 | |
| Dashboard queries | | 250, 325 | | |
| Go runtime, deletions and the rest | | 502, 566 | | |

The runs took 1.72 and 2.15 CPU-seconds per million rows, which is 3.4 and 4.2 times the limit for these stages. Merging is the
largest: about 160 to 190 ns per row and replica. By itself, on an idle core, a merge takes about 100 ns per row and a build 110
(`go test ./internal/storage/merge ./internal/storage/part -run '^$' -bench 'Run|Build'`).

## The flood

[The manual](../docs/scheduling.md) has the rules.

### One shard on three 2-core machines

`lodestone drill load --reference --degraded 2s --outage 2s`, [on separate machines](../docs/drill.md#on-separate-machines) with TLS. Each
figure is one run. The first and the second of both columns share their machines, and so do the later build's last two. The rows
were verified after the later build's last run and three runs of the baseline.

| | Later build | Baseline (commit b1667da) |
| --- | --- | --- |
| Time to current, s | 58.2, 66.8, 67.7, 62.9, 59.0 | 69.4, 101.9, 88.5, 92.8 |
| CPU-seconds per million rows | 2.96, 3.53, 3.50, 3.33, 3.10 | 3.64, 5.06, 4.50, 4.99 |
| Dashboard query p99 in the drain, ms | 1,218, 1,235, 1,470, 1,155, 1,163 | 1,652, 2,232, 1,882, 2,176 |
| Live insert p99 in the drain, ms | 429, 480, 412, 471, 327 | 580, 684, 587, 610 |
| Live insert p99, steady, ms | **156**, **170**, **162**, **190**, 71 | **140**, **193**, **181**, **126** |
| Peak memory of a node, MiB | 1,067, 1,115, 1,111, 1,109, 1,121 | 993, 933, 948, 938 |

A probe queried `system.parts` on two nodes every 1.7 s, and nearly all steady inserts over 100 ms follow its period. The
partition had at most 568 parts.

With `--backlog-priority 1` on the third set, the median live insert took 113 ms against 143, and the query p99 was 1,133 ms
against 1,470. The live p99 did not improve (450 ms), and the drain was no slower (62.7 s).

### A disk of 50 MB/s

The same machines, with `--loss none --parts 3000` and reads and writes each capped. Writes stayed at the cap.

| Load | Time to current | Most parts | Live insert p50 / p99 | Query p99 |
| --- | ---: | ---: | ---: | ---: |
| 30 million rows | 60 s | 328 | 446 / 1,341 ms | 790 ms |
| 20 million more | 38 s | 421 | 389 / 936 ms | 695 ms |

No insert was refused. Without a flood, a replica with an empty disk fetched its 1.5 GB in 35 s.

In a flood, a rebuild gets about a third of the disk. It fetches parts of 512 KiB or more beside the smaller ones, so most rows
regain their third copy early. The table has three runs, each on other machines. The shard held 3,000 small parts and 10 million
rows, and one replica was emptied 10 s into `lodestone drill load --reference --loss none --steady 2s --backlog-rows 40000000`.
Every replica's rows were verified.

| Figure | Runs |
| --- | --- |
| Fetched after 35 s, MB | 534, 582, 559 |
| The same, less the new parts that the replica missed meanwhile | 441, 449, 479 |
| Time until it lacks at most 5 parts, s; the flood still runs | 54, 53, 56 |
| Its writes until then, MB/s: fetches / new parts / merges | 18 / 26 / 5, 19 / 29 / 3, 18 / 26 / 5 |
| Time until the backlog is acknowledged, s | 86, 71, 84 |
| Time to current, s | 94, 89, 92 |
| Most parts in a partition | 1,362, 1,598, 1,457 |
| Live insert p99, ms | **1,377**, **1,868**, **1,354** |
| Query p99, ms | 1,269, 1,079, 1,214 |

Nothing slows a backfill for the sake of a rebuild. No replica merges the rows that this one lacks until their partition has 1,250 parts.

Without the cap, on one machine, a replica fetched 1.5 GB within 5 s of a flood, with a live insert p99 of 222 ms.

### Overload and memory

On one machine, with 2 cores and the default 2,048 MiB for each node.

| Load | Result | Command |
| --- | --- | --- |
| One insert of 5 GB | Peak memory 1,244 and 1,525 MiB in two runs | `go test ./test/ingest -run '^$' -benchtime 1x -bench OneLarge` |
| 1,000 connections, 10,000 rows each | Peak memory 674 MiB; inserts take 1.2 s at the median | The same with `-bench 'Flood/Native/rows=10000$/connections=1000'` |
| 150 native connections, each with 4 MiB of statement text; limit 512 MiB | Peak memory 334 MiB | `go test ./test/ingest -v -run MemoryIsBounded` |
| Insert memory is full | A backfill waits 10 s, then gets 503 with `Retry-After`; a live insert succeeds | The same with `-run Overload` |
| 100,000 inserts of 100 rows, 5,650 a second | 841 parts, 752 registry transactions, 2,480 fsyncs on each node | `lodestone drill load --loss none --batch-rows 100 --backlog-rows 10000000 --connections 1000 --live-rate 0` |

On three 2-core machines, a backlog of 40 million rows on 1,000 connections peaked at 1,397 MiB, and 375 attempts got 503.

## Insert stalls

`go run ./bench stall --repeats 3 --rows 5000000` on one otherwise idle machine. A stall is a time without any acknowledgement. A
cell has the median of three runs, and the longest in parentheses. The target is 2 s and the goal 0.5 s.

| Process | Killed | Frozen |
| --- | ---: | ---: |
| Shard leader | 0.08 s (0.30) | 0.54 s (0.68) |
| Other replica | 0.05 s (0.06) | 0.20 s (0.21) |
| etcd leader | 1.19 s (1.20) | 0.70 s (1.26) |

An insert that was sent to the frozen node itself waits until that node resumes or the client gives up. With a client timeout of
1 s and a retry on another node (`--attempt-timeout 1s`), the slowest live insert took 1.32 s.

## Queries against ClickHouse 26.7

`taskset -c 0-7 go run ./bench query`: 50 million rows in 7 parts, medians of five alternating runs, with answers compared, on an
otherwise idle machine. The target is a geometric mean of 1.0 and the goal 0.5. The table is one of three such series, whose means
are 0.31 to 0.35 at 1 thread and 0.37 to 0.39 at 8. The engine was tuned to these 20 queries, and the ratio holds only for them. On an outside set,
7db1556 took 1.5 times ClickHouse's time.

| Query | 1 thread: Lodestone ms | ClickHouse ms | Ratio | 8 threads: Lodestone ms | ClickHouse ms | Ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| spend_by_campaign_hour | 19.4 | 73.1 | 0.27 | 8.1 | 26.2 | 0.31 |
| filtered_spend_full_scan | 535.4 | 1205.4 | 0.44 | 89.9 | 200.1 | 0.45 |
| top_publishers | 262.0 | 769.6 | 0.34 | 47.3 | 162.5 | 0.29 |
| ctr_by_campaign | 146.5 | 412.2 | 0.36 | 32.4 | 66.4 | 0.49 |
| uniq_users | 218.4 | 203.4 | 1.07 | 55.2 | 52.8 | 1.04 |
| uniq_exact_users | 1112.0 | 3796.4 | 0.29 | 361.3 | 580.3 | 0.62 |
| bid_quantiles | 261.1 | 728.2 | 0.36 | 56.8 | 123.9 | 0.46 |
| url_like | 987.5 | 3235.4 | 0.31 | 173.0 | 500.7 | 0.35 |
| key_prefix_lookup | 3.5 | 7.9 | 0.44 | 2.4 | 7.0 | 0.34 |
| Q01_daily_totals | 129.2 | 373.2 | 0.35 | 23.9 | 81.8 | 0.29 |
| Q02_duplicates | 308.8 | 364.8 | 0.85 | 63.3 | 127.9 | 0.49 |
| Q03_traffic_panel | 40.2 | 101.3 | 0.40 | 10.9 | 31.4 | 0.35 |
| Q04_campaign_report | 16.4 | 57.2 | 0.29 | 9.2 | 24.6 | 0.38 |
| Q05_invoice | 216.1 | 863.7 | 0.25 | 40.3 | 159.4 | 0.25 |
| Q06_local_days | 18.9 | 65.2 | 0.29 | 7.4 | 24.1 | 0.31 |
| Q07_reach | 98.5 | 234.2 | 0.42 | 73.7 | 113.0 | 0.65 |
| Q08_latency | 55.1 | 150.7 | 0.37 | 24.5 | 39.9 | 0.61 |
| Q09_raw_events | 3.8 | 385.1 | 0.01 | 5.7 | 73.1 | 0.08 |
| Q10_countries | 26.1 | 157.0 | 0.17 | 11.4 | 43.6 | 0.26 |
| Q11_exposure_bands | 171.6 | 232.6 | 0.74 | 50.9 | 87.8 | 0.58 |
| geometric mean |  |  | 0.32 |  |  | 0.38 |

`uniq_users` is the one query that is slower than in ClickHouse. `uniq_exact_users` takes 450 MB of the default 716 MB for queries
at 8 threads, and 385 MB at one.

## One shard at ten times the usual size

`go run ./bench growth`: three nodes with 2 threads each and the default memory, on a tmpfs, medians of 3. The machine had a
load of 100 to 200 from other work, so the ratios vary by half between runs. The parts are in 100 partitions and have one row each.

| Figure | 30,000 parts | 300,000 parts | Ratio | 1 million block IDs | 10 million block IDs | Ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Start-up of all nodes, until all are in sync | 1.07 s | 14.0 s | 13.0 | 0.94 s | 0.68 s | 0.7 |
| Restore, until the statement returns | 0.82 s | 7.6 s | 9.2 | 0.14 s | 0.32 s | 2.3 |
| First query, which selects one partition | 0.59 s | 3.5 s | 5.9 | 11 ms | 7 ms | 0.6 |
| CPU time of those three, on all nodes | 4.7 s | 46.7 s | 9.9 | 2.0 s | 1.3 s | 0.6 |
| The same query afterwards | 4.5 ms | 3.6 ms | 0.8 | 4.9 ms | 2.2 ms | 0.4 |
| One insert | 11 ms | 9.5 ms | 0.9 | 13 ms | 7.6 ms | 0.6 |
| Scan of every part | 0.62 s | 13.1 s | **21** | 7 ms | 35 ms | 5.0 |
| Peak memory of a node since its start | 133 MB | 858 MB | 6.4 | 70 MB | 72 MB | 1.0 |

Block IDs stay on disk, and neither a start nor a restore reads them. Parts cost linear time, because a start and a restore
compare each file name with the manifest and the first query needs each footer. In two other runs the start-up ratio was 6.2 and
10.2. Writes do not wait for the comparison: with 300,000 parts the new leader had published the registry after 0.18 s, in 17
transactions.

The metadata of 300,000 parts exceeds the default cache, so a scan of all of them reads it again. With
`--memory-mib 8192` that scan took 7 times as long as with 30,000 parts, and 15 times the CPU time. A first query that takes
seconds is also started on the other two replicas, which triples its CPU time; the benchmark reads one replica.

## The size of etcd's database

`go run ./bench registry-size`: 400 one-row inserts a second into 8 shards for an hour, with three coordinators and no operator
action, on a tmpfs of one loaded machine. All 1,440,000 rows were counted afterwards.

| Minute | Inserts | Writes to etcd | Keys | File, MB | In use, MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 | 23,996 | 23,353 | 2,164 | 16.9 | 16.9 |
| 2 | 24,000 | 23,689 | 1,242 | 34.6 | 25.6 |
| 3 | 24,001 | 23,942 | 1,732 | 37.4 | 28.2 |
| 10 | 23,998 | 18,129 | 2,442 | 37.4 | 24.7 |
| 20 | 23,995 | 22,679 | 1,682 | 37.4 | 31.6 |
| 30 | 24,002 | 21,472 | 1,766 | 37.4 | 33.0 |
| 40 | 24,004 | 23,627 | 2,053 | 38.4 | 37.3 |
| 50 | 24,001 | 23,325 | 1,580 | 39.4 | 37.9 |
| 60 | 23,999 | 23,907 | 1,510 | 39.4 | 38.5 |
| 62, idle | 0 | 0 | 1,522 | 39.4 | 2.9 |

The file holds one to two minutes of history, so its size follows the busiest two minutes. It reached 37.4 MB in the third
minute and grew by 5% in the other 57, when the machine became less loaded and fewer inserts shared a write. No key of a second, idle
table was written in the hour, and with both tables idle etcd received no write.
