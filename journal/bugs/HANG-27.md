# HANG-27: a coordinator's late first start did not complete a quorum

**Found by** an independent test of the fix of [CRASH-09](CRASH-09.md). Two of three coordinators found an ensemble and take a write. One stops before the third
has joined. Two then ran, but had no quorum after 30 s. 9e569eb had one in 0.2 s.

**Cause.** After any write, `allowsFounding` forbade the founding ID. The member had to join by `replaceMember`, which needs a quorum without it.

**Fix.** Each member has one witness: the peer whose URL sorts first. It joins under its founding ID if a majority answers, the witness has keys, and every answering peer
with a log lists it as never started. It starts without log entries, so a restored ensemble sends it the snapshot. The script has a quorum after 7.0 s.
Beside two running founders, the third joins in 0.1 s instead of 4.7, and the ensemble no longer shrinks to two members meanwhile.

**No safe rule lets it join either founder.** Let A and B be the founders, and suppose that an empty C may join either one alone. B stops, C joins A, and they commit
writes. Then C loses its disk, A stops and B starts. B and C are in the same states as if C had never run, so they form a quorum without those writes.
At most one founder can therefore suffice. If that one has stopped, the other now [founds a new ensemble from its keys](../ensemble-identity.md), in which a lack of writes is the rollback that the nodes already handle. With five coordinators that needs two late ones.

**Cost.** The witness learns of the start from the member's first log entry, not before its first vote. The sequence above is thus still possible if the witness stops during
that first start, and returns only after the member has lost its disk and while the other peer is down. That is from reading, and was not reproduced.

**Tests.** `TestLateCoordinatorCompletesQuorum`. `TestLateCoordinatorCompletesQuorumWithoutWitness` stops the witness.
