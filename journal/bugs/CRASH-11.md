# CRASH-11: a read-only user killed an admin's statement

**Found by** an independent test of limits and access control. `KILL QUERY WHERE ('<id>' AS process_id) != ''` ended the statement with that ID, and `(1 AS
host_name)` caused a recovered panic.

**Cause.** The alias replaced a result column of the search, and the node of the statement trusted the ID.

**Fix.** That node checks the owner, whom the request now names. Such an alias is refused.

**Cost.** One optional field in a peer message.

**Tests.** `TestKillChecksOwnerOfProcess` and `TestAliasCannotSelectTargetOfKillQuery`.
