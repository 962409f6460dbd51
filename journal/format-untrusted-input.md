# Untrusted and untidy input

## Own decoders for Native, frames and Parquet pages

One bad upload must not end a node, and Go cannot recover from a failed allocation.

| Option | Finding |
| --- | --- |
| ch-go's Native decoder and frame reader | They allocate the lengths that the input declares. Kept only as a peer in tests. |
| parquet-go's reader | Read in the source of 0.32.1: Thrift lists are allocated at their declared size, Zstandard pages have no output limit, and a damaged LZ4 page is retried with a doubled buffer forever. |
| Checking the Thrift footer before the library decodes it | Dropped unbuilt: it is sound only if both parsers agree on every malformed input. |
| Own page decoders, with the library's metadata structures behind a reader that counts list elements | Chosen. It also keeps string dictionaries. |

Native memory grows only as bytes arrive. Both formats count a dictionary value once for each use, because a consumer
may expand it: 2,000 one-byte codes for a 1 MiB value would otherwise be 2 GiB.

Failures found on the way:

- Fuzzing crashed `lz4.UncompressBlock` within 4 seconds, with a frame that declares zero bytes and so gave it a nil
  destination. Checking declared sizes against limits had not covered that.
- ClickHouse refused our first Parquet files that had NULLs, with "Unexpected end of page data", although our own
  reader accepted them. The library's structures always write `null_count`, we had left it at zero, and ClickHouse
  trusts it. A round trip through one's own reader proves little.

## Files as people save them

About 330 mechanical variants of small CSV, TSV and JSON files were loaded and compared with the originals. Other
separators, titles, line ends, byte order marks and spellings of numbers and dates passed, except the typographic
minus sign, which is now accepted. Ambiguous dates, currency signs, total rows and the like get an error with row and
column. Two differences remain on purpose:

| Variant | Options | Choice |
| --- | --- | --- |
| A spreadsheet's TSV, which quotes strings as CSV does | Remove well-formed quotes, or keep them | Keep. Clients write `TabSeparated` without quoting, so removal would silently change a value such as `"exact phrase"`. `FORMAT CSV` detects tabs and loads the file. |
| CSV that quotes every field, so that a missing value is `""` | NULL, or an empty string | An empty string in a string column, as the file says |

Excess fractional digits of a `Decimal` are dropped and not refused. ClickHouse does the same, producers print
0.30000000000000004, and some clients discard a whole batch on a 4xx response.

## Testing window boundaries

The first tests shrank the reader's window to cut rows at every position. That found a real bug (a repeated header
that the boundary cut was parsed as data), but it also changed header detection, which looks ahead. The tests now
wrap the decoder and offer it cut rows, so the reader has no test-only parameter.
