# LOSS-47: a nested NULL date became local midnight

**Found by** an independent test of the fix of [OTHER-18](OTHER-18.md), which caused it. A NULL Parquet date in a structure was stored as 18000 in a `DateTime` of New York, and a TTL deleted the row.

**Cause.** The NULL became day 0 before its conversion.

**Fix.** That conversion keeps the NULL, as does that of a fixed-size binary. It was at first refused with code 70, and now becomes [the default of its target](OTHER-18.md).

**Test.** `TestNestedParquetNullDateIsNoTime` fails without the fix.
