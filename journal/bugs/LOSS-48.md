# LOSS-48: a read error of standard input counted as its end

**Found by** an independent test of the clients. `lodestone sql -q` with inline rows succeeded although the read of its standard input had failed, so rows on that input were ignored.

**Cause.** The check of [LOSS-16](LOSS-16.md) took every error for an input without data, to allow for `nohup`.

**Fix.** Only the end of the input and `EBADF`, which `nohup` causes, mean that there is no data. Any other error fails the command before its first statement.

**Cost.** None.

**Test.** `TestInlineInsertFailsWithReadErrorOfInput`.
