# A forced generation reissues unfinished deletes

**Problem.** A file's applied version proves that it lacks the rows of all deletes up to that number. Across a fork of the catalog the numbers have no order, so a file that was merged under an abandoned generation
skipped a delete that the kept one has ([WRONG-200](bugs/WRONG-200.md)).

**Decision.** The forced entry gives each unfinished delete its own table version as `ReissuedVersion`. That exceeds every version of the abandoned generations, and files need it as their applied version.
`Version` stays the delete's identity, and the bound of the inserts that it affects.

| Option | Result |
| --- | --- |
| Distrust an applied version in `ForeignVersions`, without a stored field | A file that has been examined could not record that: its footer keeps the higher, foreign version, and the delete's own is lower. |
| Append a copy of each delete with a new `Version`, and keep the old one as its end | The first prototype. Each reader of `Version`, such as the records in backups, the types of the condition's columns and `system.mutations`, would have needed a special case. |
| Keep `Version`, and add `ReissuedVersion` | Chosen. Only the comparisons with an applied version change. |

Reading the prototype showed two faults that any reissue has, and that the simulator did not model.

- **The forced generation can have given up the end of a delete.** The replicas have then erased its condition, and every file would need it. The table would be unreadable.
  So a file whose applied version has reached `Version` is read without a condition that cannot be loaded, if that version is of the catalog's own history, or if all asked nodes answer that they lack the condition.
  The condition is tried first, because two histories of one generation can have used the same versions. Test: `TestAbandonedEndOfDeleteKeepsTableReadable`.
- **A footer names the delete for which rows were removed**, so that a file with an abandoned delete is not served. A reissued version exists in only one generation. If that was given up in turn, every rewritten file
  would have gone to salvage, although the kept catalog has the delete. The footer therefore has `Version`. Test: the scenario `reissuing-generation-is-abandoned`.

A third was found later: the abandoned generation can have dropped a column of the condition ([LOSS-500](bugs/LOSS-500.md)).

The entry's `format_version` decides whether it reissues, so v0.4 and this release derive the same state from every entry that both can read.
