# LOSS-24: JSON and typed strings were stored with other values

**Found by** an independent test of the clients.

| Input | Cause | Fix |
| --- | --- | --- |
| An object for an unnamed tuple became zeros | Every key was skipped as unknown | Refused |
| A `FORMAT JSON` row with the key `data` was lost | It was taken for a document | Refused as ambiguous if another key names a column and no `meta` precedes |
| pandas' `orient='split'` exchanged columns | `columns` was skipped | It names the values |
| The typed strings `202401311000` and `2024` became times in the 1970s | The cast lacked the checks of the text formats | `cast.ConvertInserted` has them |

Reading the second input as a row would instead lose the rows of an envelope such as `{"id": 5, "data": [...]}`.

**Cost.** Such an envelope is refused too.

**Tests.** `TestAmbiguousValuesAreRefused`, `TestValuesAreReadAsWritten` and `TestTypedValueIsStoredExactlyOrRefused`.
