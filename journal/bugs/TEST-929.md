# TEST-929: the oracle took a replica that was only behind for an empty one

**Found by** the simulator, with seed 8300000028. It fails at 2a0647d9 too.

**How it showed.** An epoch began without a flag, and lacked a committed entry.

**Cause.** Two replicas had returned on old copies of their disks after a wipe. With a third that is behind, that is [the first excluded combination](../../docs/protocol.md#fault-model), and the shard does fork.
The third had lost its journal before the catalog recorded the start of the group, when no insert can be acknowledged, and had then joined as a new member. Its disk equals that of a replica which has been down since the creation.
The oracle still counted it as empty, which excuses nothing.

**Fix.** Beside two old disks, the oracle counts such a member as behind. The product is unchanged, and [LOSS-18](LOSS-18.md) has the argument for that exclusion.

**Test.** `TestTwoOldDisksBesideNewMemberAreOutsideFaultModel`.
