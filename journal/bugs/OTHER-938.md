# OTHER-938: after an hour of disk faults, one replica kept unused parts

**Open, and not traced.** Found by [a long run with mixed faults](../mixed-faults.md#a-fourth-run), on one of six nodes of b5bd84bc.

**How it shows.** The node had 43 files of two tables in `parts/`, 90 s after those tables were truncated. `status` did not mention them. Query results were exact.
The node had lacked inodes four minutes earlier. Whether a `DELETE` reaches such files, or a restart removes them, was not checked.

**Test.** None. It has not been reproduced.
