# TEST-16: the drill tests required a header that a slow forward omitted

**Found by** the same run as [TEST-15](TEST-15.md).

**Symptom.** In `TestDrillPhasesRunAlone`, one of two repeats in each shard lacked `X-Lodestone-Duplicate`. All rows counted once.
`TestRetriedTokenCountsOnce` failed in the same way on 3 cores.

**Cause.** After 300 ms without an answer to a forward, the node makes its own attempt. If that finds the rows, only the forward's result tells who wrote them.
The node waited only another 300 ms for it, even if the same leader had just answered the second attempt.

**Fix.** In that case the node waits up to 5 s more, unless the leader has changed or is suspected. This serves every test that requires the header.
Four concurrent drills with `--retry-fraction 1` ran on 3 cores beside 15 busy loops. Of 400 repeats for each build, 23 lacked the header before, and none after.

That alone did not fix `TestDrillPhasesRunAlone` beside five other drills on 3 cores, where leaders changed and forwards took over 10 s. The documented exception remains for those cases.
So `checkFullReport`, and the retries during the restore in `TestRetriedTokenCountsOnce`, now require the header of each repeat that was answered within 300 ms.
The drill's report has `min_unmarked_seconds` for that. Both tests fail on a server that never sets the header. All other tests still require it of every repeat.

**Cost.** If the leader freezes between its two answers, the acknowledgement of that insert is up to 5 s later.

**Test.** `TestLateForwardResultDecidesDuplicate`.
