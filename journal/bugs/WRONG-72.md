# WRONG-72: an escaped \N in a parameter became NULL

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. `\\N` for `{p:Nullable(String)}` was NULL instead of two characters.

**Cause.** `parseParameter` tested for `\N` and unescaped the text, and the parser of the nullable type then tested again.

**Fix.** The unescaped text goes to the parser of the base type.

**Cost.** None known.

**Test.** `TestEscapedNullParameterIsText`.
