# WRONG-49: an extraction took a voided attempt for its retry

**Found by** the simulator, with seed 930139389 on a5a85e3. It was not tried on real processes.

**Symptom.** A void kept a survivor with an insert that the voided part did not have. Beside a surviving source with the retry, that insert would count twice.

**Cause.** An extraction selects inserts by their block ID records. One that was read from a merged file has only that file's range. An insert was voided and repeated,
and an older file with the voided attempt overlapped the range of the retry. The extraction took it, and named the result after the first index of the range.

**Fix.** The narrowest record counts. If its range lies within the source, the result is named after the whole range. Otherwise it is published only if
the attempt IDs show that it completes the missing part.

**Cost.** Rows that this does not extract are voided with the part. Salvage returns them, unless their file is in `detached/`, where it stays.

**Test.** The scenario `voided-attempt-returns-beside-lost-retry`, and the mutation `extraction-needs-exact-position`.
