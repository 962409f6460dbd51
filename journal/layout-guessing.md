# When the layout of CSV and TSV is guessed

## Problem

The reader searched the first 21 lines under four delimiters for a header, and ranked a header above a first line with the right field
count. Two valid TSV rows, the second with the message `columns: id, level, message`, got HTTP 200 and stored nothing: under a comma,
the first was a title and the second a header.

## Options

| Option | Result |
| --- | --- |
| Rank the field count above a header | Not built. A header has the right field count too. |
| Guess only after the whole input has failed | Not built. It needs the whole body, and a bad last row would change the meaning of the first. |
| ClickHouse's rule: a first line of exact column names is a header | ClickHouse 26.7 drops the row `a<tab>b` of `(a String, b String)`, swaps the columns after `b<tab>a`, and fails on `a<tab>a`. An export then does not reload. |
| **Decode the first line as declared, and guess only if that fails** | Chosen. It decodes one row twice. |

Two ordinary files are valid as declared and would be misread, so they are exceptions. Our exports produce neither. An unquoted CSV line
with the exact names of all columns is a header. `Report,,` is a title if the next filled line is a header that cannot be a row. TSV has no
quotes to tell a header of string columns from a row, so there it is a row.

A guess under another delimiter is refused if a skipped line fits the declared one. Otherwise one bad date in the first row would
bring the original loss back.

## Remaining

A totals row, or a padded title without a header, is a valid row and is stored. A TSV export whose first value starts with a UTF-8
byte order mark now escapes it; only `TSVRaw` reloads without the mark.
