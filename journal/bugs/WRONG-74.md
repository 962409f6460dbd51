# WRONG-74: comments did not nest within VALUES

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. The text after an inner comment was read as data, although SQL takes it for a comment.

**Cause.** The reader of `Values` ended a comment at the first `*/`.

**Fix.** Within a value it shares the rule of the SQL lexer. Between rows ClickHouse does not nest comments, so that is unchanged.

**Cost.** An unmatched `/*` in a comment within a value is an error, as in ClickHouse.

**Test.** `TestCommentsNestWithinValues`.
