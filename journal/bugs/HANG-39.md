# HANG-39: a slow leader without a link to one follower does not hand over

**Found by** an independent test of the fix of [HANG-33](HANG-33.md). With 4 s for each fsync of the leader, inserts took 16 s throughout a run of 70 s. `status` named neither the disk nor the link.

**Cause.** A journal sync is an impairment only from its fifth second to its end, and a handover needs 5 s of uninterrupted impairment. Each sync of under 10 s therefore resets `leastImpairedAt`.

**Failed attempt.** A leader with one link added up its impaired time across slow syncs, and started again whenever its follower was impaired too. The simulator ran each case for 4 minutes with 3 seeds,
on disks that run one sync at a time:

| Seconds for a sync: leader, cut follower, connected follower | Result |
| --- | --- |
| 8, 0, 0 | One handover, within 24 s |
| 8, 8, 8 and 8, 7, 6 and 8, 0, 8 | The leader stays |
| 8, 4, 4 and 6, 4.5, 4.5 and 8, 8, 0 | The leader resigns, and no replica accepts writes for the rest of the run |
| 8, 0, 0, with both followers cut off from etcd | The same |

So the rule turned slow inserts into an outage, and was not kept. The leader knows nothing of the disk behind the cut link, and slow disks complete no election ([HANG-42](HANG-42.md)).
A campaign timeout of up to 32 s ended one of those 12 outages. 

**Fix.** [The rule for slow leaders](../slow-leader.md), after HANG-42. All cases of the table now save inserts.

**Tests.** The scenarios `slow-leader-with-one-link` and `slow-disks-with-one-link`.
