# WRONG-05: an insert that got HTTP 400 had stored rows

## Found

Three independent tests (history, DDL and core) detached one partition of an insert, dropped the other, and repeated it. It got code 36, and the dropped rows
were back. A first attempt got 36 too, if its reply was lost before a detach.

## Cause

The detached partition was reported only after the commit.

## Fix

The node leaves out such a repeat before it builds a part. Salvage and backups still write the absent partitions. The attempt after a lost reply gets 319,
through the fence of [WRONG-03](WRONG-03.md).

## Cost

None is known.

## Test

`TestRefusedRepeatStoresNothing` fails on 9e569eb.
