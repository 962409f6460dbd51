# LOSS-11: a repeated token discarded a value in an added column

## Found

Four independent tests (history, DDL, clients and core) sent `{"id":1}` and then `{"id":1,"cost":99}` under one token. The second succeeded, and `cost` stayed
0.

## Cause

A conflict was tried again without each added column, in case the first attempt had skipped that field. The record did not say whether it had.

## Fix

The content hash of a token has two halves: one of the values, and one of the bytes with their format and settings. An attempt is a duplicate if either matches.
The first half equals that of an older record, so stored hashes still match, and the insert record did not grow.

Comparing the version of the first attempt with that of the column was not built. It would still accept another value for a field that was skipped.

## Cost

A conflict is detected with 64 bits instead of 128. The body is hashed once more, which was not measured. A retry with a field that became a column needs the
same bytes, or gets code 117.

A record that an earlier build wrote has no hash of its bytes. Input that matched it without the added columns was at first still a duplicate, which discarded
their values. It now gets code 117 with a message of its own. So does a true retry whose skipped field has become a column, because nothing tells the two apart.

## Test

`TestTokenConflictsInAddedColumn` fails on 9e569eb.
`TestStoredTokenRefusesValueOfAddedColumn` covers the record of an earlier build, and fails on ae6e74a.
