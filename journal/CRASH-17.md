# CRASH-17: very long rows of arrays exceed the memory limit (open)

**Found by** an independent test of the clients. 16 concurrent CSV rows of 20 MB with decimal arrays took a node of 2,048 MiB to 3,973.

**Cause.** Probably, the arrays of a row are charged only at its end.

No fix was attempted.

**Test.** None.
