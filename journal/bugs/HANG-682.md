# HANG-682: a large copy from a restored table never ends beside other DDL

**Found by** a model that wrote none of the code, on real processes, in the last fix of [WRONG-511](WRONG-511.md). No release has had it.

**How it showed.** `INSERT ... SELECT` of 6 million rows from a restored copy took 1.2 s. With a `DROP PARTITION` of another, empty partition every 0.5 s, it got code 202 after 38 s.
The same rows from a table that is no copy took 1.2 s beside those statements. A longer copy needs only one such statement during each build of its parts.

**Cause.** The copy asked for an exact table version. That refuses a later reservation, as it needs, but also lets every later version outdate its ticket, so it built all its parts again.

**Fix.** The insert takes an ordinary reservation, and writes nothing under one whose version it has not checked. A `DELETE` after the reservation treats it like any other insert.
The copy now takes 1.4 s beside those statements, also with 22 of them. Ten copies with a `DELETE` after 0 to 1.8 s were refused or lacked the row.

**What remains.** An insert into the source of a view has always needed the exact version. By reading, a large one is built again likewise.

**Tests.** `TestCheckedInsertFollowsOnlyDDLBeforeItsAdmission`. `TestDeleteBeforeAdmissionRefusesCopy` is unchanged.
