# LOSS-40: loads skipped an inner tuple, and the fields of an array of tuples

**Found by** an independent test of the fix of [LOSS-37](LOSS-37.md). `{"geo.country":["DE"]}` for `geo Array(Tuple(country String))` succeeded and stored `[]`.
An inner tuple, `geo.address`, got its default.

**Cause.** The check of unknown names knew only the columns of flattened CSV, which are the leaves of tuples outside arrays.

**Fix.** It knows the fields at every depth of tuples and arrays, and refuses them with code 117.

**Cost.** Such a load must send the whole column, or leave it out of a column list. A JSON row with both `geo` and one of those names is refused too.

**Test.** `TestNestedTupleFieldsAreNotSkipped` fails without the fix, in six formats.
