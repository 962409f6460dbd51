# LOSS-14: part of an insert counted as all of it

## Found

An independent test of the documented limits used a partition key with `now()`, dropped one of two partitions, and repeated the insert. It succeeded with 10 of
20 rows.

## Cause

A repeat in other partitions cannot be matched with the remaining rows. The verdict was "duplicate", to avoid doubling them.

## Fix

It has a verdict of its own, and the client gets code 36. Nothing is written. A repeat of a complete insert is still a duplicate. For records of format 1, which
lack the hash of their partitions, the writing node refuses.

## Cost

The client must send the absent rows under a new token.

## Test

`TestIncompleteRepeatInOtherPartitionsIsRefused` fails on 9e569eb. The simulator no longer excuses such an acknowledgement.
