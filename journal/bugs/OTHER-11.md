# OTHER-11: the sources of a failing merge never expired

**Found by** an independent test of the operator's tools. Expired rows remained 45 s after `MODIFY TTL`, while their merge failed on a default.

**Cause.** The TTL named the source files, but a drop applies only to whole parts of the manifest, which has the merged part as soon as the merge is logged.

**Fix.** If every source of a pending merge has expired, the leader logs the drop of the merged range.

**Cost.** None. An expired source still waits for the other sources, as its rows would in the merged part.

**Test.** The scenario `sources-of-pending-merge-expire`, with one mutation that drops too little and one that drops too much.

The README lists the common expiry, and that the sources count toward the part limit, as a limit: they are files that every query reads.
