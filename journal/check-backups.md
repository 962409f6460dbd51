# A check of backups, restored deletes and the guard of drops

A model that wrote none of the code read the changes since v0.4, and ran them on real processes.

| Attempt | Result |
| --- | --- |
| A drop on a node that had been paused | [LOSS-510](bugs/LOSS-510.md) |
| Other ways to copy rows back from a restored table | [WRONG-511](bugs/WRONG-511.md). Copies through a view, a `Distributed` table, `cluster()` and a union were refused. |
| The removal of old objects | [HANG-512](bugs/HANG-512.md), [HANG-513](bugs/HANG-513.md) |
| 12 rounds of a backup of a live view, deletes in both tables and a restore, beside kills, pauses and wipes | Every acknowledged insert was there once, in the view too, and no deleted row. |
| Backups and deletes by v0.4, by mixed builds, after a rollback and after finalization; restores in each, and in a new cluster | All 16 restores were exact. |
| Inserts into a restored table with nine open deletes: views, a `Null` table, changed columns, eight clients | Only matching rows were refused. |
| `insert_view_mode = 'skip'` with merges, `POPULATE`, a projection, a restore, a wipe and mixed builds | The counts were exact. |
| An S3 server that fails 13% of the requests, before or after it applies them | Four backups and restores were exact. A fifth backup got code 499 for a request of its marker, probably a 400 that the mock had injected. |

One matching row makes a restored table refuse its whole insert with code 36, which clients do not retry. So after `DELETE ... WHERE day = today()`, ordinary loading stops until an operator ends the check.
[That is the design](restored-deletes.md).

## The changed tests

- The case `deletes` of `test/backups` ends the check before it inserts matching rows, and keeps its assertions. The case `live` requires exact rows where its predecessor required a refusal.
- The tests that lift the guard of drops keep their assertions. The history check always lifts it, so no history runs the guard beside faults.

## Not tried

- A backup of a table with open deletes, restored in a cluster that lacks their destination. By the code, it takes no insert until `FORGET RESTORED DELETES`.
- A `RESTORE` while another destination, which has no backup yet, is down. By the code, the table then needs `FORGET BACKUP DESTINATION`.
- Kafka into a restored table, clones, and the disclosures.
