# TEST-16: the drill tests require a header that a slow forward omits

**Found by** the same run as [TEST-15](TEST-15.md).

**Symptom.** In `TestDrillPhasesRunAlone`, one of two repeats in each shard lacked `X-Lodestone-Duplicate`. All rows counted once.

**Cause.** By reading, a forward took over 300 ms, after which the node also tries by itself and may omit the header. `checkFullReport` allows that only with an injected fault.

**Open.** The assertion is unchanged. An equally strict one needs a count of slow forwards, which the drill's report lacks.
