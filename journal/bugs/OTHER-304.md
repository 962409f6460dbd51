# OTHER-304: a node could not move to an address that replace-node has retired

**Found by** a model that wrote none of the code, as a tester, on real processes, by following the runbook.

**How it showed.** The node at A is replaced by one at B, and later moved to A. `relocate --move` succeeds, the node exits with code 3 and "disable its service", and `status` looks for it at B.

**Cause.** `membership.Resolve` overrides a retired address in the cluster file, so that an outdated file cannot admit the replaced node. Only a new record of the catalog admits that address again, and nothing said so.

**Fix.** `relocate` reads the catalog in the data directory, and prints the `replace-node` that writes this record, with its host and port. The runbook has that step.
If the operator misses it, or the directory lacks the retirement, the node still exits, and its message names the command.

**What remains.** This move takes one command more than others. `relocate` cannot run it: it works offline as the owner of the directory, and the record needs an admin and a quorum.
Admitting the address by the file would also admit the replaced node. `replace-node` assigns three consecutive ports, so a node with other ports needs `relocate` again if its peer port changes.

**Tests.** `TestNodeMovesToRetiredAddress` runs the move to its end, with the printed command before the start and after an exit. The node returns its rows while both peers are down,
the cluster becomes `HEALTHY`, and the node then completes a quorum. Only the printed command was missing. `TestReplacedNodeCannotReturn` requires the exit message.
