# WRONG-50: floats were refused for resembling a date in any year

**Found by** a check of a lead on the fix of [WRONG-14](WRONG-14.md). The typed float 86400101, a time in 1972, was refused for a `DateTime64` because it also spells 8640-01-01.

**Cause.** The rule for 8 digits took every year, unlike that for 12.

**Fix.** Only the years from 1800 to 2299, and 9999, count as a second reading.

**Cost.** A float that was meant as a date in another year is a Unix time.

**Unchanged.** An unquoted number in JSON or `Values` is not checked for 8 digits. It has never been read as `YYYYMMDD`, whereas 9e569eb read a typed float that way.

**Test.** `TestOnlyPlausibleDateIsAmbiguousUnixTime` fails without the fix.
