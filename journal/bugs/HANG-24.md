# HANG-24: concurrent key lookups stalled an idle node

**Found by** an independent test of the fix of [HANG-01](HANG-01.md), which caused it. With 1, 4 and 16 clients, a node of 2 cores answered 308, 26 and 20 range
lookups a second. 9e569eb answered 317, 774 and 920.

**Cause.** A scan worker took a slot and then waited for a task. Its sibling had released its slot to send a block, and needed one to finish its task.
Idle workers held every slot until the lease of 100 ms ended.

**Fix.** A worker takes a task before a slot, and releases its slot before it waits for a task. The same script then measured 206, 666 and 820 a second on a busy machine.
At 100 lookups a second the median fell from 5 s to 0.01 s.

**Cost.** Measured together with [HANG-25](HANG-25.md).

**Test.** `TestIdleWorkerHoldsNoSlot`.
