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

**Cannot be told.** A first row of only strings in which a value equals the name of its own column, such as `type,x` for `(type, name)`, is also a header with an unknown name. It is read as declared.

**The scanner of floats** bypasses the general parser. It now declines the first number of each notation, so that only the general parser records.
Recording in the scanner was wrong: it reads `12.500` from `12.500,00` before the caller sees that no delimiter follows.

**Brotli.** The decoder gets one byte at a time, and its error for excessive input marks the next stream. It also returns that error, together with output, when the last byte of a stream
completes a buffered command. That byte was read again as a new stream. Small reads hid it, because a full output buffer resets the input buffer.
