# HANG-13: lodestone sql waited for a frozen node without end

**Found by** an independent test of the clients. With `--retry-timeout 3s`, a load still waited after 90 s.

**Cause.** An attempt had no timeout.

**Fix.** During an attempt the command pings the node every 3 s. After 30 s without an answer the attempt fails as an unknown outcome. A timeout for the whole
attempt would end large or throttled loads.

**Cost.** A second connection. The command can end 30 s after `--retry-timeout`. Statements other than loads still have no timeout.

**Test.** `TestLoadEndsWhenNodeDoesNotAnswer`.
