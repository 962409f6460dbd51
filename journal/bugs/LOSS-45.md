# LOSS-45: a JSON array that started with null was skipped with its objects

**Found by** a check of a lead on the fix of [LOSS-37](LOSS-37.md). `{"geo":[null,{"country":"DE"}]}` succeeded, and `geo.country` got its default.

**Cause.** That fix looked only at the first element. Nested arrays passed too.

**Fix.** An object at any index or depth of the array is refused, with the same error.

**Cost.** A second pass over such a skipped value; not timed.

**Test.** `TestObjectAtAnyIndexOfArrayIsNotSkipped` fails without the fix.
