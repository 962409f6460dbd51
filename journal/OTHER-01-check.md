# CHECK TABLE missed lost parts, and EUCLEAN caused no repair

**Found by** an independent test of the operator's tools.

**Symptom.** `CHECK TABLE` passed on a replica that lacked a part. A part whose reads failed with `EUCLEAN` or `EBADMSG` stayed in use.

**Cause.** The check listed only served files. Of the file system's read errors, only `EIO` counted as corruption.

**Fix.** A replica that is not in sync returns a failed row for each missing part, and one if it is `recovering`. Both errors count as corruption.

**Cost.** `CHECK TABLE` fails on a replica that is catching up.

**Tests.** `TestCheckFailsForMissingParts` and `TestFileSystemCorruptionIsCorruption` fail without the fix.
