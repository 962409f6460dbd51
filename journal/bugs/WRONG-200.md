# WRONG-200: deleted rows stayed after two forced catalogs

**Found by** a model that wrote none of the code, in the simulator (`TestDeleteSchedules`, seed 3400151550). A design review then showed it on real processes: one `--abandon-ddl` gave up a `DELETE`,
a merge followed, and a second brought the delete back. All replicas kept the row, and `is_done` was 1.

**Cause.** A file proves "all deletes up to N" with one table version. A merge under the first forced generation wrote a higher version without the delete.

**Fix.** A forced generation [reissues the unfinished deletes](../reissued-deletes.md). A replica also reports a delete as applied only if its log and its catalog are of one generation.

**Cost.** The field `reissued_version`, which needs cluster format version 5. After a forced generation, each replica examines the files of a table with an unfinished delete once more.

**Left.** A delete that had finished is [WRONG-450](WRONG-450.md), and any before finalization is only reported. A delete that an earlier release has finished in this way has lost its condition, so the changelog asks to repeat it.

**Tests.** `TestReinstatedDeleteReachesMergedParts`, `TestForcedGenerationReissuesUnfinishedDeletes`, the scenario `abandoned-delete-returns` with its mutation, and the seed in `TestRegressionDeleteSchedule`.
