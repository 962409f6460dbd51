# WRONG-32: an outage with code 285 used up the deduplication window

## Found

An independent test stopped one follower and gave the other `ENOSPC` for longer than the window. The retry of an earlier insert was then stored again.

## Cause

Staging fails on the writing node, so the leader counted itself as available.

## Fix

The release of a ticket says that staging failed. That, or a refusal for too many parts, stops the clock until the next insert is logged, for at most a minute.
Without that bound, one failure would stop the clock of an idle shard forever. [LOSS-44](LOSS-44.md) narrowed the rule to disks that take no file.

## Cost

Each such failure can lengthen a window by a minute.

## Test

The scenario `retry-after-full-disks` fails in 50 of 50 seeds without the rule.
