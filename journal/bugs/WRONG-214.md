# WRONG-214: a leader of v0.3 forced a restore without asking

**Found by** a review of the limits in the manual of v0.4.

**Cause.** v0.3 lists no unproven rows, and any replica of a shard can lead its restore during a rolling upgrade.

**Fix.** Before cluster format version 4, the node that takes the command probes each replica of a forced shard with a method that v0.3 lacks. If one answers without it, the whole command is refused
before it forces the catalog. The protocol version of the last handshake was not used, because it outlasts the upgrade of that node.

An independent test found that `lodestone restore --config` took the first node that answered, also one of v0.3. With a forcing flag, the command now skips a node that lacks the path of `lodestone salvage`,
and is refused if no other answers.

**Cost.** The running replicas must be upgraded first. A silent one delays the command by 3 s.

**Left.** `SYSTEM DROP REPLICA` on a node of v0.3, the command of an earlier release, and any request to a node of v0.4 run that release's code. A replica of v0.3 that starts after the probe, or that only its peers can reach, is not seen.

**Test.** `TestForcedRestoreIsRefusedBesideVersion3` fails without the fix.
