# TEST-17: the race run of the query package exceeded its timeout

**Found by** CI on d6e62be, where `internal/statements/query` ended after Go's default of 600 s. It had taken 138 to 329 s on another machine.

**Cause.** The race detector remaps shadow memory for each large allocation, which interrupts every core that runs the process. That is slow on a virtual machine whose host is busy.
Under load, two thirds of the package's CPU time was the kernel's, and `TestMemoryDoesNotGrowWithThreads` took 408 s. CI's log did not name the running tests, so a hang is not excluded.
None occurred in eight loaded race runs, or in 200 runs of the short tests.

**Fix.** `make race` has the 30 minutes of `make test`, and runs 4 tests on 4 cores in each package. With `-short`, that test reads a sixth of its rows. A review found that
the package still covers the same statements.

**Failed attempt.** `-cpu 8` with 32 parallel tests left the kernel time as high. It also made `TestLaterReferenceFailsWithoutEqualState` fail, by reading because a connection took over 2 s.
The in-process network of the tests now allows a minute.

**Sibling.** `.ci/run` tested 32 packages at once. Beside other load, syncs took seconds, and set-ups timed out. It now limits the number of packages.

**Cost.** CI takes longer on an idle machine.
