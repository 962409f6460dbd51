# LOSS-43: a dotted key inside the object of a tuple was skipped

**Found by** an independent test of the fix of [LOSS-40](LOSS-40.md). `{"geo":{"address.country":"DE"}}` succeeded, and stored an empty country.

**Cause.** The parser of a tuple skipped unknown keys without the check that the parser of a row has.

**Fix.** It uses the same check, so the input gets code 117. The cost is one lookup for each skipped key.

**Test.** `TestNestedTupleFieldsAreNotSkipped`.
