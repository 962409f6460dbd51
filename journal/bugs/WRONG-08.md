# WRONG-08: the upgrade from 7db1556 ended the deduplication window

## Found

An independent test of the operator's tools repeated an insert without a token across the upgrade. It was stored twice.

## Cause

Index records of format 1 have the clock 0, but the start replayed entries of format 1, and each advanced the clock.

## Fix

Those entries leave the clock alone.

## Cost

Every insert of 7db1556 is remembered for one window after the upgrade. That build remembered them forever.

## Test

`TestReplayOfVersion1EntriesEndsNoWindow` fails without the change.
