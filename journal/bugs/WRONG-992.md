# WRONG-992: an Enum label in a type string loses the backslash of an unusual escape

**Found by** the model that fixed [WRONG-991](WRONG-991.md), by comparing every ASCII escape with ClickHouse 26.7. It is open.

**How it shows.** `CAST(1, 'Enum8(\'a\\%\' = 1)')` is `a%`, and `a\%` in ClickHouse. `\x41` becomes `x41`. `CAST(1 AS Enum8('a\%' = 1))` is right.

**Cause.** `typeParser.readQuoted` has its own escapes: six letters, and any other character stands for itself. That suffices for the types that the server prints.

**Why it is open.** A stored default, key or view can have such a string, and must keep its values. So the rules of the lexer would need a function version in `column.ParseType` and its callers. That was not tried.

**Test.** `TestExpectedFailureTypeStringDropsBackslashOfLabel`.
