# Ambiguous input: one rule for each kind of misread

**Problem.** Six kinds of input got success and stored wrong rows, or none. Most have the same fault in ClickHouse, so the reference could not find them.

| Kind | Rule | Options that were dropped |
| --- | --- | --- |
| A body without line ends is one long header | Refuse a header without rows if it has at least 2n-1 fields for n known names, and lacks its line end or has a joined name. The same for a skipped first line. | Refusing every header without rows that has an unknown name: an empty daily export is ordinary. Testing only the final line end: `echo $(cat file)` adds one. |
| One value equals a column name and selects the header | Refuse if a later line names more columns, or if the line can be a row. | Requiring two names: `campaign,note` is a valid header. Always taking the later line: that discards rows of valid input on a guess. |
| `12.500` beside `980,5` | Record the first number of each notation in each column, and decide at the end of the input. | Reading 12500: earlier batches are already hashed, so it needs a second pass. Refusing all mixed notations: `1,5` and `1.5` have one reading each. |
| `202703041000` unquoted | Refuse valid dates of 8, 12, 14 and 17 digits, also as typed integers and with an exponent. | Ten digits too: that would refuse about 0.9% of the Unix times of 2030 to 2039. The chosen rule refuses about 0.5% of the millisecond times of 1976. |
| SQL after the format name | Refuse it. | Skipping comments: `-- a` is also a valid row. Refusing a comment on the next line of a body: drivers put binary data there, which starts with `--` once in 65,536 inserts. |
| A statement after `;` in a script's inline data | Refuse every `;` but the terminator. | The pattern of likely statements, which two tests had passed in turn. |

**An independent test** sent about 240 other inputs to this build and to 76083bc. It found these, which are now refused or load again:

| Input | Was | Rule now |
| --- | --- | --- |
| A first row with fewer cells than columns, or with empty cells | Taken for the header | Any prefix that is valid by position and has a typed value is a row. Empty cells count as values. |
| `Campaign,All` above `Campaign,Clicks`, when only `campaign` is loaded; a filter line in `JSONCompactEachRowWithNames` | The real header was stored as a row | A later line that repeats the same names beside other cells is a second candidate. |
| The headers `0,id,level,campaign` and `country,total,2027`, with one column omitted | Refused, although 76083bc loaded them | One number among more names counts only if the line is valid by position. |
| 20270304 as a `Float64` or a `Decimal`; `99991231`; `+202703041000` | A time in the 1970s | One check for all typed numbers |
| A comment above inline CSV, and any comment line in the data of a script | Stored as a row | Refused. Binary data is not checked, and `--` alone, `//host` and `#1` remain values. |

**Still read as declared.**

- `type,x` for the strings `(type, name)` is also a header with an unknown name. As a row it needs two accidents: the wrong format, and a value equal to its own column's name. `id,note` as a header is far more common.
- `2027030410` is a silent misread if it means an hour, but it is also a Unix time of March 2034, quoted or not, and in ClickHouse. A refusal by value fails about 0.9% of the seconds from May 2033 to August 2034,
  which expiry dates reach today. A refusal only if all values of an insert have that form still fails single rows, and in 2034 whole batches.
- A body whose line ends were replaced, that ends with one, whose last column is skipped and whose values are all text, equals an empty export with many unknown names.

**The scanner of floats** bypasses the general parser. It now declines the first number of each notation, so that only the general parser records.
Recording in the scanner was wrong: it reads `12.500` from `12.500,00` before the caller sees that no delimiter follows.

**Brotli.** The decoder gets one byte at a time, and its error for excessive input marks the next stream. It also returns that error, together with output, when the last byte of a stream
completes a buffered command. That byte was read again as a new stream. Small reads hid it, because a full output buffer resets the input buffer.
