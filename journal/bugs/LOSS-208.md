# LOSS-208: a retry was told that its rows are saved, although a forced restore had lost some

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** A retry without a token, of uncertain age, got code 117 whether or not the earlier insert was whole. A repeated batch of a stream got code 235 whether or not a void
had removed its rows. Clients continue after both.

**Fix.** `Verdict.HasLostRows` makes both refusals code 36, with the step to take. A partition that a known drop or expiry has removed does not count as lost.
After `--from-parts` no record knows a drop, so such a retry gets 36 too.

| Rejected | Because |
| --- | --- |
| Writing the lost partition of the insert, as v0.3 did | If it is a new, equal insert, that stores half of it. |
| Writing the voided partition of the batch | The manual tells operators to send those rows with a token, so they would count twice. |

**Limit.** A batch with other boundaries has no record of its own, and still gets 235. A node of v0.4 ignores the field, and answers as before.

**Cost.** None on a successful insert.

**Tests.** `TestRetryWithoutTokenIsToldOfLostPartition`, `TestHeldBatchReturnsOffsetsWithoutRows`. The history check treats the new refusals exactly as it treated the old ones.
