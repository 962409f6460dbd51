# LOSS-02: A distant TTL wrapped, and deleted rows

**Found by.** An independent test of DDL and TTL.

**Symptom.** Six kinds of TTL of a century or more deleted new rows within seconds, such as `greatest(hold_until, time)` with the date 2149-06-06.

**Cause.** The TTL's syntax tree was widened and guarded function by function. That missed conditionals, lambdas, implicit conversions, subtractions
and 64-bit overflow.

**Fix.** Functions are built from a few primitives: conversions, integer arithmetic and calendar shifts. With `ChecksOverflow`, each primitive
estimates its result in floating point, and fails if its type cannot hold that. Such a row never expires. A branch that a row does not take is not
evaluated, and hashes and bit masks still wrap. The widening and the guards are gone.

The ranges in a footer decide only if every step is monotonic and neither bound overflows. Otherwise the rows are read.

The same mistake was possible through a column: `expiry DEFAULT time + INTERVAL 100 YEAR` stores a wrapped value. The TTL now also checks the defaults
that it depends on, and keeps a row whose value can be such a result.

**Other attempts.** Keeping the widening beside the checks was considered and not built. It gives exact times only after 2106, at the price of two
mechanisms.

**Cost and limits.** A row stays even if the overflow does not decide the result, as in `least(time + INTERVAL 100 YEAR, time + INTERVAL 1 DAY)`, or
if a step falls before 1970. If an overflowing default calls `now()`, supplied values cannot be told from computed ones, and all rows stay. Seven
cases of `TestRowsExpireWithTheirLatestTTL` now expect no expiry in place of one after 2106.

**Tests.** `TestOverflowAtAnyStepKeepsRow` and `TestOverflowOfDefaultKeepsRow`. Both fail on 9e569eb.
