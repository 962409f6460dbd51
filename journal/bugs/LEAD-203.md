# LEAD-203: after a wrong clock, a shard of an abandoned `ADD SHARDS` kept its parts

**Found by** a model that wrote none of the code, by reading ([the check of schedules](../check-schedules.md#an-abandoned-growth-with-another-count)).

**How it showed.** Only in a test of the rule. The number of a forced generation comes from the clock of the machine, which a test on real processes cannot set, and the simulator never gives up a growth.

**Cause.** A shard that is added again must hand its earlier parts to salvage, because the former homes have taken its tokens meanwhile. It did so if its logged version was below that of the new `ADD SHARDS`.
A generation with a fast clock has versions above those of a later one. Such a shard would have published its rows beside their retries.

**Fix.** A shard that has logged a generation which the catalog lacks looks for the present growth in its logged definition. After `--from-parts`, the parts with a version of such a generation go to salvage.

| Option | Result |
| --- | --- |
| Void after every foreign generation | An added shard whose growth both generations have would be held for an operator, with all of its rows. |
| Compare the logged growths | Chosen. It needs no new field. |

**Cost.** After `--from-parts`, an added shard can ask about parts of an abandoned generation that it could have kept.

**Test.** `TestShardOfAbandonedGrowthHandsPartsToSalvage`, which fails without either half of the fix.
