# HANG-311: --void-missing was refused for ever for a queued part

**Found by** a model that wrote none of the code, in the simulator (`TestQueueSchedules`, seed 4100013300): a leader never got in sync. It was not run on real processes.

**Cause.** A leader refuses the void of a queued part while an entry that dequeues parts is in flight, and it remembers the index of that entry. An outage of the registry withdrew the entry, but not its index.
The log of an idle table never reached that index, so each void got "the missing parts have changed". A further insert or election would have ended it.

**Fix.** `discardQueued` lowers that index, as it does those of merges and DDL. It costs nothing.

**Tests.** The scenario `void-after-withdrawn-dequeue` with its mutation, and the seed in `TestRegressionQueueSchedules`.

The first script of that scenario failed with 6 of 50 seeds, without a fault of the product. With five, a follower won an election after the outage. With one, the outage ended before the append had timed out, so nothing was withdrawn.
The script holds the campaigns of the followers, and waits until the insert fails.
