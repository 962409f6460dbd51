# OTHER-302: neither CHECK TABLE nor the scrub checks a pack's table of contents

**Found by** a model that wrote none of the code, as a tester, on real processes by changing one byte.

**How it shows.** Byte 40 of a pack is inverted on a running replica. `CHECK TABLE` returns 1 and `status` is `HEALTHY`, while `lodestone inspect` exits with 3. The next restart discards every part of the pack, so damage can accumulate on all replicas unseen.

**Cause.** A verification reads only the bytes of the part, at the offsets that `partpack.FS` has in memory.

**Fix.** Each pass of the scrub and each `CHECK TABLE` reads the table of contents of every pack, and rewrites a damaged one from memory. That is logged and counted as a corrupt part. The parts are intact, so they pass.
Detaching the pack would have given up a good copy of each.

**Test.** `TestCheckRepairsContentsOfPack`.
