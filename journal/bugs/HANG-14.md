# HANG-14: A node outside the voting shards refused DDL

**Found by.** An independent test of DDL and TTL.

**Symptom.** With one paused node in each of four voting shards, `TRUNCATE` through shard 6 got code 242 after 8 s.

**Cause.** The node asked one voter at a time for a confirmation, each for up to 5 s.

**Fix.** It also asks the next voter after each 250 ms without an answer, and keeps the one that has answered.

**Cost and limits.** While all voters are slow, such a node sends up to 15 requests in place of one. A voter serves concurrent requests with one
confirmation.

**Tests.** The scenario `paused-voters`, which fails on 9e569eb.
