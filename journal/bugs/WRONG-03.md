# WRONG-03: a node's second attempt brought rows back after a drop

## Found

Independent tests of the history and of DDL paused a node after it had forwarded an insert, read the rows, and dropped them. They returned when the node
resumed.

## Cause

Only the forward was bound to its table version. The node's own attempt was not, and the drop had forgotten the block ID. The same held for any attempt after a
commit with an unknown outcome.

## Fix

Each of these attempts is bound to the table version of the first, and none starts a later generation. [WRONG-20](WRONG-20.md) covers the TTL, which changes no
version. The history check no longer excuses slow attempts.

## Cost

An insert that meets both a lost answer and any DDL of its table gets code 319.

## Test

`TestSecondAttemptDoesNotRepeatUnansweredForward` and `TestOnlyUnknownCommitFencesLaterAttempts` each fail without their fence.
