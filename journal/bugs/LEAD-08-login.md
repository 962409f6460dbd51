# LEAD-08-login: an open native connection kept a revoked login

**Found by** a review of the documents, and reproduced on real processes: after a reload had lowered its role, an open connection still ran `SYSTEM` statements.

**Cause.** Only the handshake checked the account.

**Fix.** Each statement checks it again. A changed role applies, and a changed password or a removed user closes the connection with code 516.

**Cost.** The connection keeps its password in memory, and each statement computes one digest. A running statement finishes.

**Test.** `TestNativeLoginFollowsReload`.
