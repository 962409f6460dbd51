# CRASH-19: a joining coordinator exited once (not reproduced)

**Seen** once: a coordinator exited while it joined an ensemble. The check that showed it, the commit, the exit status and the log were not kept.

**Attempt.** 240 trials did not reproduce it. Their setup was not kept either.

**Cause.** Unknown. Nothing shows whether it is related to the exits of [CRASH-09](CRASH-09.md) or [CRASH-18](CRASH-18.md).

**Fix and test.** None. No trigger is known that a test could use. If it happens again, keep the coordinator's log and data directory.
