# TEST-09: larger insert records exceeded the memory bound of a load

**Found by** the whole suite on a loaded machine. `TestMemoryDoesNotGrowWithInsertCount` failed in about 1 of 35 runs, with 16.79 MB against 16.78.

**Cause.** New fields of `manifest.Block` had raised the usual peak to 15.6 MB. The occasional 1.2 MB more is not traced.

**Fix.** A chunk has 36,000 records instead of 50,000, and the peak is 13.1 MB. The test is unchanged.

**Cost.** A load or a salvage of many chunks makes 39% more scans.
