# OTHER-302: neither CHECK TABLE nor the scrub checks a pack's table of contents

**Found by** a model that wrote none of the code, as a tester, on real processes by changing one byte. **Open.**

**How it shows.** Byte 40 of a pack is inverted on a running replica. `CHECK TABLE` returns 1 and `status` is `HEALTHY`, while `lodestone inspect` exits with 3. The next restart discards every part of the pack, so damage can accumulate on all replicas unseen.

**Cause.** A verification reads only the bytes of the part, at the offsets that `partpack.FS` has in memory.

**Options, not built.** Verify the table of contents once in each pass, and rewrite a damaged one from memory.

**Test.** `TestExpectedFailureCheckIgnoresContentsOfPack`.
