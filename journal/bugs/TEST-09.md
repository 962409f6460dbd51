# TEST-09: larger insert records exceeded the memory bound of a load

**Found by** the whole suite on a loaded machine. `TestMemoryDoesNotGrowWithInsertCount` failed in about 1 of 35 runs, with 16.79 MB against 16.78.

**Cause.** New fields of `manifest.Block` had raised the usual peak to 16.76 MB at 34c349d. Runs differ by up to about 60 KB, which sufficed.
A heap profile has 11.2 MB of `File.Inserts`, 2.6 MB of `recordCounts`, 1.7 MB of `selected` and 1.2 MB of `keys`.

**Wrong guess.** A peak of 15.6 MB suggested a variation of 1.2 MB between runs. That peak belongs to later commits. f52d6b6 enlarged a record from 192 to 200 bytes,
and `append` then gives 50,000 records a capacity of 50,012 instead of 58,453. That is 1.22 MB less. 84 runs of the parent of d888aca all had 15.57 to 15.61 MB.

**Fix.** A chunk has 36,000 records instead of 50,000, and the peak was 13.1 MB. With records of 208 bytes, 68 runs had 13.21 to 13.22 MB. The test is unchanged.

**Cost.** A load or a salvage of many chunks makes 39% more scans.
