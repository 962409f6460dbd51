# LOSS-72: the staged file of a refused replay was the last copy (open)

**Found by** the simulator, with seed 1010114634.

**Trace.** Two replicas salvaged the same file at once. One replay was logged, and the other refused. A replica kept the staged file of the refused one.
Faults then destroyed the logged part on all three replicas. At the next election that replica deleted the staged file, and `--void-missing` gave the rows up.

**Cause.** By reading, the file's ticket had expired, and nothing compares such a file with a part that was lost after its entry was applied.

**Open.** No fix was tried. `TestExpectedFailureStagedFileOfRefusedReplayIsLastCopy` shows it.
