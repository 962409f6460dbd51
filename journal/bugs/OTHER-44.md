# OTHER-44: a comment before FROM INFILE removed the format

**Found by** an independent reading of the clients.

**Cause.** `lodestone sql` appended `FORMAT` to the text before `FROM INFILE`, on the line of its `--` comment. The server then got no format.

**Fix.** The format starts a new line, at no cost. `TestCommentBeforeInfileKeepsFormat` fails without it.
