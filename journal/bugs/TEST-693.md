# TEST-693: the history check did not end beside inserts that a void had held

**Found by** a model that wrote none of the code: `history -disasters parts -duration 70s -round-duration 10s -writers 8 -seed 7012`, and `-disasters holder` with seed 7013.

**Cause.** Two attempts were staged before a void, and their tickets stayed open. They can have voided rows, so they were held when the next election ended the tickets.
That was the wipe of the final restores, 23 s later. Since [WRONG-206](WRONG-206.md), `is_in_sync` is 0 beside them, and the wait for equal digests timed out. So did the final `INSERT ... SELECT` of a retry.
In the other run, the sequential reads that count the voided rows were refused beside held inserts, while the third replica was still down.

**Fix.** That wait also accepts a table for which `SYSTEM SYNC REPLICA` names held inserts. The statement does so only once the replica is otherwise in sync, which is what the column meant before.
The operator decides before the final retries too. The count falls back to a default read, which the check judges as unmarked.

**Wrong guess.** I had removed the operator's last decision on held inserts, taking [HANG-691](HANG-691.md) for its only cause. It is back, but does not run while every node is in sync.

**Left.** A cluster can be `HEALTHY` after a void, and refuse sequential reads from a later election until an operator decides.

**A second race.** In a run of all tests on a starved machine, staged files were held 4 s after the last forced restore, when the operator had already found every node in sync. Each final read then waited for its whole timeout.
The operator now also decides when a final read is refused for held inserts, and not otherwise. Nobody else has checked that change, and no run is known to have exercised it.

**A third refusal.** With `-disasters "parts voided" -duration 100s -round-duration 2s -writers 8 -seed 7012`, the counting read of a table with a queue was refused for 2 minutes beside 8 held inserts, with the
[documented](../../docs/insert-queue.md#reads) error of the queue. The fallback knew only the other message, and now knows both. No run has exercised that since. [TEST-204](TEST-204.md) has the two counts that remain untraced.
