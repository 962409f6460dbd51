# WRONG-77: IN matched members that differ from the key

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. The `Date` 2079-06-07 matched the `Date32` 1900-01-01, and the enum member `'a' = 1` matched
`(SELECT '1')`. [WRONG-19](WRONG-19.md) had missed both.

**Cause.** The conversion of the members to the type of the key was not exact: it wrapped dates, and parsed the numbers of enums.

**Fix.** A member outside the range of `Date` is dropped. Beside a subquery of strings, an enum is its name. In a list, `'1'` still matches, as in ClickHouse.

**Cost.** An enum is converted to text for such a subquery; not timed. Keys, TTLs and the defaults of older parts still wrap.

**Tests.** `TestInIgnoresMembersOutsideTypeOfKey`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.
