# CRASH-20: a node with a staged file did not start

**Found by** `TestAssumedLossNeedsSecondFlagForCatalog`. A restarted node exited with `open <name>.staged: no such file or directory`. No release has the bug.

**Cause.** 03c7a51 made `isVersion1Or2` take a path. `listIncompleteTickets` still passed a file name, which was opened in the working directory.

**Fix.** It passes the path.

**Test.** `TestStagedFileFromBeforeMarkersMayBeIncomplete` fails without the fix.
