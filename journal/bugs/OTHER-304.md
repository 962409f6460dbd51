# OTHER-304: a node cannot move to an address that replace-node has retired

**Found by** a model that wrote none of the code, as a tester, on real processes, by following the runbook. **Open.**

**How it showed.** The node at A is replaced by one at B, and later moved to A. `relocate --move` succeeds, the node exits with code 3 and "disable its service", and `status` looks for it at B.

**Cause.** `membership.Resolve` overrides a retired address in the cluster file, so that an outdated file cannot admit the replaced node. Only a new record of the catalog admits that address again, and nothing said so.

**Mitigation.** The exit message and the runbook name the `replace-node` that completes the move. The move still takes that second command. There is no other cost.

**Options.** Admitting the address by the file would also admit the replaced node. `relocate` could refuse the move, but it does not read the catalog.

**Test.** `TestReplacedNodeCannotReturn` requires the message.
