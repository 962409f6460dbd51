# WRONG-31: a clock step on the leader doubled a retry

## Found

An independent test stepped the leader's wall clock by two hours. A retry 0.1 s after its first attempt was stored again.

## Cause

The window advanced by the wall-clock gap between two inserts, bounded only by the leader's whole tenure.

## Fix

The clock of [LOSS-12](LOSS-12.md) reads only monotonic time.

## Cost

None beyond that of LOSS-12.

## Test

The scenario `retry-after-a-clock-step` fails if the clock reads the wall time.
