# OTHER-18: a Parquet file with a NULL structure was refused

**Found by** a check of a lead on file loading. A file of pyarrow with one NULL struct got code 70 for a `Tuple` column.

**Cause.** A NULL structure has NULL fields, and `input_format_null_as_default` covered only the top level of Parquet input. In JSON it covers fields and elements too.

**Fix.** A NULL field or element becomes the default of its type. As with a NULL list, the `DEFAULT` of the column is not used.

The first fix only removed the NULL flags. It had to refuse an enum, a conversion between text and another type, and [a date for a time](LOSS-47.md), where the zero of the file's type
is not the default. There the conversion now supplies the default itself.

**Tests.** `TestNestedParquetNullsBecomeDefaults` fails without the first fix, and `TestConvertedParquetNullsBecomeDefaults` without the second.
