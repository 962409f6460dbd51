# HANG-980: on full disks, the source of a view could not be made smaller

**Found by** a model that wrote none of the code, on real processes with disks of 300 MiB.

**How it showed.** A loader had filled the disks until code 285. An old partition had one row since the last archive. `DROP PARTITION`, `TRUNCATE`, `DELETE` and `DROP VIEW` got code 242 for good, although all replicas were up.

**Cause.** Those statements wait for an archive, which stored its rows as an ordinary insert, and so had no more space than the loader.

**Fix.** An archive gets the space of a delivery of the insert queue: half of the reserve of merges for its parts, and all of it for its temporary files. It is never forwarded, because a forward lacks that flag.
It gets none of the other exceptions of a delivery.

**Cost.** A client's insert into the target that is combined with an archive shares that space. An archive above 192 MiB, or a twentieth of a small disk, still does not fit.

**Tests.** `TestSourceOfViewIsDroppedOnDisksThatRefuseInserts` fails without the fix. `TestSpillFilesRespectDiskReserve` covers the temporary files. The four cases of the first report pass.
