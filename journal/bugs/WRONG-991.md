# WRONG-991: SQL kept a backslash before a control character

**Found by** a model that wrote none of the code, with the client-side binding of clickhouse-connect, which sends a tab or a line feed as a backslash and that character.

**How it showed.** `WHERE address = %(address)s` matched no row for an address of two lines. A `DELETE` with it succeeded and kept the row, and `INSERT ... SELECT` stored the backslash.

**Cause.** The lexer kept the backslash of every escape that its table lacks. ClickHouse, and the text formats here, drop it before the bytes below 32.

**Fix.** The lexer does so too. Stored definitions are printed with doubled backslashes, so none changes its meaning.
Earlier deletes and inserts cannot be told from intended ones, so the changelog asks to repeat or check them.

**Test.** `TestEscapesInQuotes` compares each ASCII escape in a string, a name and a label with ClickHouse. 31 of its 127 statements fail without the fix. Writing it found [WRONG-992](WRONG-992.md).
