# LOSS-12: an equal insert was discarded after its window, or after the columns were reordered

## Found

An independent test of the documented limits sent four equal inserts 5 s apart, with a window of 2 s, and got one row. After 35 idle seconds and a change of the
leader, a window of 20 s had not ended. The CSV row `1,10,20` was a duplicate after its columns had changed places.

## Cause

The clock advanced only with another insert, and a new leader forgot the idle time before it. The hash of the bytes ignored that positions had changed.

## Fix

The leader counts the monotonic time in which it can answer inserts, decides with that clock, and logs it in every entry. While a window is open, an idle leader
logs it after each sixtieth of the window, at its end, and before a handover. Sending it in heartbeats was not built, because a restart of all three replicas
would lose it.

The same bytes without column names get code 117 if the positions can have changed. They are a retry or a new insert, and nothing tells which.

## Cost

An idle shard writes up to 60 small entries after its last insert without a token. A crash of the leader lengthens a window by up to a sixtieth, or 1 s. A
client that alone cannot reach a healthy shard for a whole window now has its retry stored again, even if no other insert arrived.

## Test

The scenario `equal-insert-after-idle-time` fails in 50 of 50 seeds without the idle entries. `TestInsertIsNotDiscardedAfterAddedColumnsAreReordered` fails on
9e569eb. The simulator now waits for open windows to end before it requires that an idle group writes nothing.
