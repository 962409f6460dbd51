# OTHER-03: a dry run reported losses that the restore did not have

**Found by** an independent test of the operator's tools. 5 of 12,769 dry runs listed expired parts as missing. After an abandoned merge, the dry run gave up 10 rows and the restore none.

**Cause.** The files were listed after the manifest was read, so a drop by the TTL could come between. Only the restore took rows from files in `detached/` and `salvage/`.

**Fix.** If parts seem lost, the manifest is read again, and parts that it no longer has are omitted. The restore had the same race. The dry run runs the restore's
extraction without its last step: it selects and verifies the rows, and counts the file that would result.

A history check had planned 27,027 rows and voided 23,470, of the same 33 parts. That fits an extraction, but its record has no file lists, so this is not confirmed.

A restore right after a start also failed with "has not started its replica". It now repeats that refusal for 5 s.

The first fix extracted by each replica's own manifest and block IDs, and so counted too many rows if the only holder was behind. It now uses the adopted manifest, and the newest journal's block IDs.

A restore whose leader changed before its end said "0 restored", without the warning of `--from-parts` or the rows voided so far, because only the last leader
reported. That now asks the replicas for the republication, and a redirect carries the voids. No test covers the latter.

**Cost.** A dry run with losses reads the detached files that overlap them. It sends the manifest to each replica, and one that is behind makes a call for each block ID that it lacks.
Each report asks the three replicas. One that has died since it restored the registry has that report only in its `system.restores`.

**Tests.** `TestDryRunCountsRowsOfHolderWithoutJournal`, `TestRestoreReportSurvivesLeaderChange`, `TestDryRunCountsRowsOfDetachedFiles`, `TestDryRunOmitsPartThatExpiresMeanwhile` and `TestRestoreWaitsForStartingReplica`.
