# CRASH-651: the drill's generators ran out of memory when the cluster fell behind

**Found by** runs on eight-core nodes with a high live rate (LEAD-205).

**Cause.** The open loop started a goroutine for every live insert that was due. Each kept an encoder until it was saved: the generated block, its Native form and the compressed body.
Nothing limited their number.

**Fix.** The loop has a limit on its running calls. The late calls are only an index, from which their scheduled time and their rows follow, so they take no memory.
They are sent in order, also after the load has stopped, and they count in the stage in which they were due. A request keeps only its compressed body.
Dropping late batches would have hidden the latency that the drill is to measure.

**Test.** `TestOpenLoopBoundsCallsAndCompletesLateOnes`.
