# WRONG-14: inserted values changed silently

**Found by** independent tests of the clients, of file loading and of exports.

| Input | Cause | Now |
| --- | --- | --- |
| `1,200` in CSV for one column | Any absent delimiter gave one field | Refused |
| `20240131100000.123` | Read as Unix milliseconds | That time |
| `20240231100000`, `20240131100000123`, `199912311000`; `20240131100000` unquoted in JSON | The same | Refused |
| `19753.0` for a `Date` | Read as seconds | Days |
| The header `enabled,name` | Detected only before a string column | A header |
| Empty CSV fields of a tuple | The marks of its fields were dropped | The default |
| A typed integer that a float rounds | The exact cast allowed it | Refused |
| A typed `Float64` for a `DateTime64` | Converted through text | Seconds |
| Parquet `TIME` for a time | The unit was ignored | That time of 1970-01-01. A number column still gets the integer. |
| A `Decimal` or `Date32` outside its type, from a query or an expression | Equal types were not checked | Refused |

The fixes are in the input formats and in `cast.ConvertInserted`. `CAST` and `accurateCast` keep their values, so no stored default, key or TTL changes.
`Float64` to `Float32`, and a decimal with a scale to a float, still round: refusing that would stop ordinary loads.

**Cost.** `INSERT ... SELECT` checks the range of its values; not timed. An insert that was misread before the upgrade has other values after it, so its retry
counts as another insert.

**Tests.** `TestValuesAreReadAsWritten`, `TestAmbiguousValuesAreRefused`, `TestParquetTimeKeepsItsUnit` and `TestTypedValueIsStoredExactlyOrRefused`.
