# WRONG-88: after --from-parts, the retry of a reloaded insert was doubled

**Found by** independent tests of the core and of the operator's tools. An insert without a token was frozen and dropped. After `--from-parts`, a load and a retry
within the window stored two copies, in either order.

**Cause.** Reloaded rows take their age from the record of the dropped attempt, which was lost with the journals. Without it they counted as older than every window.

**Fix.** [WRONG-57](WRONG-57.md) covers a load after the retry. For the other order, a load marks dropped rows from before a forced restore as of unknown age.
They are older than the load, so for one window after it an equal insert without a token gets code 117. Restarting the window would discard a new insert instead.

**Cost.** A distinct equal insert needs a token during that window. A block of an entry has one more optional field.

**Test.** `TestLoadAndRetryAfterRestoreFromPartsStoreOneCopy` has both orders. Its case `load first` fails without this fix.
