# WRONG-542: an idle table forgot that a replica had rejoined, and marked complete results

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-206](WRONG-206.md), and a script on real processes. No release has the mark.

**How it showed.** A replica returns after `--assume-lost`, and the cluster is `HEALTHY`. The table takes no insert. In a later outage of that replica, an election or a wipe
made every result stale until it returned. For the same reason, salvage would not have waited for its record of discards.

**Cause.** Only the `Progress` of an entry tells a later leader what a replica has journaled, and no entry had followed the return.

**Fix.** An idle leader logs an empty entry when a replica has rejoined and the log does not show it. v0.4 reads such entries.

**Cost.** One entry for each replica after a forced restore or a void, unless an insert comes first.

**Test.** The scenario `replica-rejoins-idle-group`, and the mutation `rejoin-is-logged`.
