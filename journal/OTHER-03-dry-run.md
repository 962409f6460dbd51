# OTHER-03: a dry run reported losses that the restore did not have

**Found by** an independent test of the operator's tools. 5 of 12,769 dry runs listed expired parts as missing. After an abandoned merge, the dry run gave up 10 rows and the restore none.

**Cause.** The files were listed after the manifest was read, so a drop by the TTL could come between. Only the restore took rows from files in `detached/` and `salvage/`.

**Fix.** If parts seem lost, the manifest is read again, and parts that it no longer has are omitted. The restore had the same race. The dry run runs the restore's
extraction without its last step: it selects and verifies the rows, and counts the file that would result.

A history check had planned 27,027 rows and voided 23,470, of the same 33 parts. That fits an extraction, but its record has no file lists, so this is not confirmed.

A restore right after a start also failed with "has not started its replica". It now repeats that refusal for 5 s.

**Cost.** A dry run with losses reads the detached files that overlap them. It extracts by each replica's own block IDs, so it can still count too many rows if the only holder is behind.

**Tests.** `TestDryRunCountsRowsOfDetachedFiles`, `TestDryRunOmitsPartThatExpiresMeanwhile` and `TestRestoreWaitsForStartingReplica`.
