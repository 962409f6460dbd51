# LOSS-501: a TTL expires the rows whose former default has failed

**Found by** a model that wrote none of the code, by reading, and then shown on real processes.

**How it showed.** An added default failed for a row from a backup, which therefore had 1970. `MODIFY COLUMN` corrected or removed the default. A later TTL on that column expired the row.

**Cause.** The TTL recognized a failed default by evaluating the present one. Older rows keep the default of the `ADD COLUMN`. `MODIFY COLUMN` was refused only while a TTL already read the column.

**Fix.** The TTL follows the defaults of older parts, also through other added columns. It evaluates one only for a row that has the default value of the type.

**Cost.** A TTL on such a column reads the inputs of the former default, and ranges alone do not expire its parts. Both already held while the default was unchanged.

**Test.** `TestTTLSparesRowsWhoseFormerDefaultHasFailed`.
