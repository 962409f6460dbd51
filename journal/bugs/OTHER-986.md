# OTHER-986: a spill without a free descriptor gave an error that clients do not retry

- **Found by:** A model that wrote none of the code, as a lead. It was then reproduced on a real node whose descriptor limit was lowered.
- **How it showed:** A `GROUP BY` that spills got code 1001 and HTTP 500, and succeeded once descriptors were free.
- **Cause:** Every failure of a temporary file had that code.
- **Fix:** `EMFILE` and `ENFILE` give code 202 and HTTP 503. As before, another replica can take over. The query does not wait for a descriptor, because it can hold the others itself.
- **Test:** `TestDescriptorShortageOfTemporaryFileIsRetryable`.
