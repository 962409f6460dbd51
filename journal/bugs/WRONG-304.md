# WRONG-304: REPLACE PARTITION published rows that its source had superseded

**Found by** a model that wrote none of the code, by a script on real processes. A `MergeTree` got all 3 versions from a `ReplacingMergeTree` that showed 2 rows.

**Cause.** Each shard copies its stored rows, which no merge combines, and nothing compared the engines.

**Fix.** A source that combines rows needs a target that combines them alike: the same version and `is_deleted` columns, summed columns and functions. Otherwise the statement gets code 48,
which names the form that works: `INSERT ... SELECT` into a table like the target.

**Options.** A copy of the combined rows would need all shards of the source for each key, where each shard now copies alone and can repeat its copy exactly.

**Left on disks.** The catalog keeps no source of a finished replacement, so nothing can name the affected partitions. The changelog says to repeat such a replacement.

**Cost.** One more copy for that use. **Test.** `TestShortcutsChangeNoAnswer`.
