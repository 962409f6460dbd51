# HANG-44: a restore of 333 shards on one machine does not finish

**Found by** this drill, on an otherwise idle machine with 32 cores, with its data in tmpfs:

    lodestone drill --shards 333 --coordinators 5 --parts 240 --backlog-rows 10000 --part-rows 10 --node-cores 1 --live-rate 10 \
      --live-batch-rows 100 --lag-rows 1000 --connections 1 --query-rate 0.1 --routing shard

**Symptom.** On c3a264b, `ADD COLUMN` passes. After the restore command, an insert times out because etcd has no leader. 9e569eb resumes writes
after 30 s, and verifies every row. That is one run each. The machine's thread count peaks at 20,660 and 16,562.

**Open.** The cause is not traced, and no fix was tried. An idle cluster of 8 shards took 17.8 CPU-seconds in 20 s on 2fafad6, and 14.8 on 9e569eb, in one run each.
So the nodes may starve the coordinators. No test covers it, because it needs the whole machine.
