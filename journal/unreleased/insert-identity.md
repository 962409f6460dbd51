# The identity of an insert: additions

Commit 4651145 added this text to [the entry](../insert-identity.md). It describes that commit, whose work is not in the product.

That counted a freeze too. After all processes were paused for 26 s under load, a leader could hear from a follower before its next tick, and
keep its epoch. The next insert then ended a window of 20 s, and a retry doubled the rows of some tables. A gap between two ticks that exceeds the
quorum timeout now restarts the count. Both the tick and the proposal check it, because either can run first (`tick-after-a-freeze`,
`commit-after-a-freeze`). The simulator's oracle had missed this, because it takes the available time from the entry.

Writing those scenarios showed a sibling. The count ran from the start of the epoch, so in an old epoch it did not bound a step of the wall clock, as
after a suspended machine resumes. It now runs from the previous insert (`retry-after-a-clock-step`).
