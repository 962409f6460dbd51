# HANG-41: a node with a stalled disk did not exit on SIGTERM

**Found by** a test of disk faults. With every fsync delayed, the process was still running 50 s after the signal.

**Cause.** Closing the replicas waits for their transfers and for a sync of the journal, without a timeout.

**Fix.** The shutdown ends 13 s after `limits.shutdown_timeout_seconds` at the latest. The process then exits with an error, as in a crash. In the same test it exited after 43 s.
A thread in an uninterruptible system call still delays the end of the process in the kernel.

**Cost.** A shutdown that is merely that slow also exits with an error.

**Test.** `TestBlockedShutdownTimesOut` fails without the timeout.
