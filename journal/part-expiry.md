# When a part expires

## Problem

A part was dropped if range analysis of its footer proved `ttl <= now()`. That deleted rows whose TTL is 0, which ClickHouse keeps. It never
dropped a part that is older than a column of the TTL, because the footer has no range for it. And DDL needed a probe of whether the
analysis understood an expression, which refused `day + INTERVAL 100 YEAR`.

## Options

| Option | Result |
| --- | --- |
| Substitute the default expression of an absent column | Not built. `toDateOrZero(text)` has no range either. |
| Rewrite such parts | Not built. It writes rows in order to delete them. |
| **Evaluate the rows where ranges do not decide** | Chosen. The probe is gone, and any deterministic expression works. |

The read stops at the first granule with a live row, and the leader does not read the part again before that granule has expired.

ClickHouse 26.7 keeps a `DateTime64` within one second of 1970-01-01 00:00:00, so we compare whole seconds. It also computes
`2027-01-01 + INTERVAL 100 YEAR` of a `DateTime` as 1990, and deletes the row at once. We evaluate the TTL a second time with `Date32` and
`DateTime64`. The wide form alone was the first design, but `toDate32` of a zero time west of Greenwich is 1969-12-31, where `toDate` is 0.
A row therefore expires only when both forms have passed.
