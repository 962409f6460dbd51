# CRASH-301: after a long history of DDL, no node could restart within its memory

**Found by** a model that wrote none of the code, by a test of limits on real processes: 2,700 `MODIFY SETTING` on a table of 900 columns, with `limits.memory_mib = 512`.
The nodes ran in 412 MiB with a `catalog.log` of 139 MiB, and each restart was killed at 1,024 MiB.

**Cause.** Each entry has the whole definition. A node kept every entry in memory twice, as its stored form and as its change, and a start decoded all changes before it applied the first.

**Fix.** A node keeps the header of each entry, the last 1 MiB of entries, and those that are not durable yet. Fetches and summaries read the rest from `catalog.log`, and check it against the
hashes in memory. A start decodes and applies 1 MiB at a time. No format changes. In the same test the nodes run in 123 to 130 MiB, and a restart takes 6.2 s and 111 MiB.

**Options.** Differences in place of definitions would shrink the file, but need a new format, and help no existing log. A snapshot of the state would also shorten the start, but the state has fields that follow
from the changes, and a rollback would have to ignore it. Neither was built.

**Cost.** A fetch of old entries reads the disk. If that part of the file is damaged while the node runs, the node logs it and refuses the fetch until a restart, and the caller asks another.

**Left.** The time of a start still grows with the file. A header takes about 200 bytes, by the sizes of its fields. A node that adopts another history holds that one's entries once, until it has written them.

**Test.** `TestLongHistoryStaysOnDisk`.
