# OTHER-34: `status` on a node without etcd omitted the problems of the catalog

**Found by** a test of the fix of [OTHER-30](OTHER-30.md), which caused it. The catalog needed a restore. `status` exited with 3 on another node, but with 2 on this one.

**Cause.** A node without etcd cannot judge the catalog, and only referred to another node.

**Fix.** It asks that node for the problems of the catalog. If no answer arrives within 5 s, it only refers to it.

**Cost.** A second collection of reports in that case, and one peer method within version 6.

**Test.** `TestNodeWithoutEtcdReportsProblemsOfCatalog` fails without the fix.
