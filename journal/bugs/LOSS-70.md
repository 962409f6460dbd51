# LOSS-70: a script stored its next statement as rows of inline data

**Found by** an independent test of the clients. In `lodestone sql`, inline TSV for one `String` column ended with an indented `;`, and a second `INSERT` followed.
The exit code was 0. The semicolon, the second statement and its rows were stored as rows of the first.

**Cause.** Only a line with nothing but `;` ends the data. Other semicolons were refused only if no such line followed.

**Fix.** The shell refuses an insert whose inline CSV or TSV has a `;` alone but for indentation or a `--` comment, or at the end of the line before `INSERT INTO`.
It does not end the data there, because a tab and a `;` are also a valid row of two columns.

**Cost.** Such rows must come from standard input or a file.

**Second fix.** An independent test of the fix passed it with other comments, and with comments before the next statement. Those are refused too, as is a `;` at the end of the line before any statement's keyword.

**Open.** Another statement than `INSERT` on the line of the `;`, or one in parentheses, is still data if a later line has only `;`. Valid rows can have the same text.
`TestExpectedFailureStatementOnLineOfTerminatorIsData` shows it.

**Test.** `TestAmbiguousTerminatorOfInlineDataIsRefused` fails without the fix.
