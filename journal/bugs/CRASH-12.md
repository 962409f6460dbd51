# CRASH-12: 16 MiB of skipped lines panicked in an insert

**Found by** independent tests of the clients and of limits, with a spreadsheet whose empty rows extend to row 1,048,576.

**Cause.** A batch ended by the size of its input, also without a row. The reader then returned neither a batch nor an error.

**Fix.** A batch of any row format continues until it has a row.

**Cost.** None.

**Test.** `TestSkippedInputCanExceedOneBatch`.
