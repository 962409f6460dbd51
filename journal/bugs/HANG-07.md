# HANG-07: a native insert of many blocks deadlocked

**Found by** independent tests of the clients and of the core. A clickhouse-go batch of about 200,000 `Flush` calls hung, and one such batch for each core stopped all inserts of the node.

**Cause.** The server answers each block with a ProfileEvents packet, which that driver reads only in `Send`. Once the socket buffers were full, both sides
waited in a write, and the server held a CPU slot.

**Fix.** Another goroutine writes the packets, from a counter. The reader never waits for it before the insert has released its resources. The packets
cannot be omitted, because Python's clickhouse-driver waits for each.

**Cost.** One goroutine for each native insert.

**Test.** `TestBatchOfManyFlushesEnds`.
