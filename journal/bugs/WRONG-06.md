# WRONG-06: the wait for the catalog used up the deduplication window

## Found

Independent tests of DDL and of the core restarted one shard long before the others. It refused every retry with code 242, and then stored it again.

## Cause

The leader counted as available from the start of its epoch, except for a list of known outages.

## Fix

The clock of [LOSS-12](LOSS-12.md) advances only while the functions that refuse an insert would refuse none. It also skips a gap of over 2 s between two
events, as in a freeze, and stops while a commit waits for over 1 s.

## Cost

An overloaded shard has a longer window. The time until the leader notices an outage still counts.

## Test

The scenarios `retry-after-a-catalog-outage`, `retry-after-a-registry-outage` and `retry-after-a-freeze` each fail in 50 of 50 seeds without their rule. The
last is the test that 1d86fff lacked.
