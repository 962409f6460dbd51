# WRONG-86: a retry that admission refuses for a whole window is doubled

**Open. Found by** a review of the fix of [WRONG-53](WRONG-53.md). Other uploads hold the insert memory of a node, so it refuses the retries of a saved insert without a token
with code 202. The other nodes take inserts, so the window passes, and the next retry is stored again. Code 241 for a long statement precedes the rows too.

**Cause.** The node refuses the request before it has decoded the rows, so it has no block ID to look up or to log.

**Why it remains.** Take two histories after a saved insert A. In one, the refused requests are retries of A, and so is the next A. In the other, they have other rows,
and the next A is new. Without the rows, the cluster observes the same in both. So stopping the clock discards a new insert ([LOSS-44](LOSS-44.md)), and only an error
is safe in both. That error cannot be limited to A: a compressed body, as clickhouse-connect sends it, hides even the table. One refusal would have to be logged in every
shard of every table, by an overloaded node, and one in each window would refuse all equal inserts without end. Decoding the rows needs the memory whose lack caused the refusal.

**A failed attempt.** A prototype hashed the statement and the undecoded HTTP body of a refused request, and logged that hash as in WRONG-53. With a window of 25 s, the next retry got code 117
instead of being doubled. It was dropped for two reasons:

- An overload refuses many distinct bodies, and a shard keeps 256 periods. After 300 refused bodies, a new insert that had never been refused got the permanent code 117 on a healthy node.
  Without the shared period, a refusal beyond the limit is forgotten. Without the limit, the checkpoint grows with the overload.
- With a window of 2 s the retry was still doubled, because the window passed during the 10 s of its wait for admission.

A refusal after the last row is [WRONG-83](WRONG-83.md). A refusal whose lookup or report fails leaves no record either. The shard then receives the same messages as without
that attempt, and the next retry can use another node.

**Tests.** `TestExpectedFailureRetryAfterRefusedAdmissionIsDoubled` and `TestExpectedFailureRetryAfterUnreportedRefusalIsDoubled`.
