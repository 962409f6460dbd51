# WRONG-59: a partial retry lost its content ID

**Found by** an independent test of the fixes. An insert with a fallback token was repeated after one of its partitions was dropped. After the drop of another, a repeat without that token doubled the first.

**Cause.** The missing partition was written under the identity of the lookup, which lacked the content ID. The lookup that follows `ADD COLUMN` lacked the ID of the values too.

**Fix.** That partition is written with the IDs of the content. The lookup of a fallback token gets them only for the write, because in its unlimited window they would match
every earlier equal insert. The write names the generation and the origin that the lookup has found.

**Cost.** Up to two more index records for such a write.

**Test.** `TestPartialRetryKeepsContentID` fails on ae6e74a.
