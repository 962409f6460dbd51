# HANG-09: slow uploads blocked live inserts

**Found by** an independent test of the clients. Beside eight chunked uploads at 1 Mbit/s, a one-row insert waited 10 s and got code 202.

**Cause.** An upload of unknown size started in the live lane, and left it only at 12 MiB. Eight of them held all of its 64 MiB.

**Fix.** The memory of an insert whose data has not ended after 2 s moves to the bulk lane. A timer does that, so a silent client moves too. While the bulk lane is
full, a small insert of a busy connection can use the first quarter of the live lane's memory.

**Limit.** Slow uploads still hold what they have sent, up to one batch each. Enough of them fill the bulk lane, and other large inserts then get code 202.
Above 1.5 times its capacity they stay in the live lane.

**Test.** `TestSlowUploadsDoNotDelaySmallInserts`.
