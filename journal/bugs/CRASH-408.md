# CRASH-408: the registration of a replaced node ended its successor

**Found by** a model that wrote none of the code, on real processes. After `replace-node`, the old machine booted once and exited, as documented. When another replica later started on an empty disk, the healthy successor exited with code 3.

**Cause.** The key of a successor is `<node>@<address>`, but only the catalog says that a node is one. Before it had the catalog, the empty successor registered under the plain name.
The old node found it there, and wrote that it supersedes it. The empty replica read the plain key too, and passed that claim on.

**Fix.** A process reads and writes no registration until it has confirmed its catalog. The successor then never uses the plain key, and a replaced node exits before it uses any.
That also covers a successor or a peer on an old disk. A claim that v0.4 has left in etcd names a process that the upgrade ends.

**Option.** To put the address into every key would keep a moved node from superseding its former process.

**Cost.** While the catalog cannot be confirmed, etcd does not order two processes of a node. A peer that has counted one of them still does.

**Test.** `TestReplacedNodeDoesNotSupersedeSuccessorWithoutCatalog`.
