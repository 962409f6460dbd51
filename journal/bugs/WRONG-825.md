# WRONG-825: The counted inserts of a backup were not those of its position

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A slow destination delayed an upload between the opening of its export and the scan of the block ID index.

| Meanwhile | In the restored database |
| --- | --- |
| An insert was saved, and its partition dropped. | The backup had its record, but not its rows in the view. So the view could never get them: the repeat got code 36. |
| `DROP VIEW` | The backup had the view, but no record. So the view counted the retry of an earlier dropped insert again. |

**Cause.** The scan read the present index and manifest.

**Fix.** It omits the records after the index of the export. If the table has lost its views since, it fails with the code that makes the backup begin again, now without the view.
A copy of the manifest would not do for the second case, because the index keeps the records of dropped inserts only for views. Failing at every new table version was rejected: each archive makes one.

**Test.** `TestCountedInsertsAreThoseOfBackupPosition`.
