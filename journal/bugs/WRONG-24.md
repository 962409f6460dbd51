# WRONG-24: an interrupted write corrupted a native result

**Found by** an independent test of the clients. A slow client whose query timed out received the bytes of the Exception packet as values, or waited on an open
connection.

**Cause.** The write ended inside a packet. The executor replaced its error by the timeout, so the connection continued with the next packet.

**Fix.** A connection remembers a failed write, sends nothing more, and closes.

**Cost.** That client gets a network error instead of the code.

**Tests.** `TestNoPacketFollowsInterruptedWrite`. The case `killed` of `TestInterruptedNativeResultEndsWithError` uses ch-go, but did not show the fault on
9e569eb.
