# HANG-30: two replicas that could not win an election starved the third

**Found by** an independent test on real processes. A leader with a stalled disk resigned. It and a replica that could not reach etcd then campaigned in turn, and the shard had no leader.

**Cause.** While one campaign runs, the other replicas repeat their refused pre-votes every 50 to 200 ms. Each pre-vote postpones the campaign of the replica that grants it, by 300 ms for the worst rank.
That replica therefore rarely got to ask. Two replicas without etcd had the same effect.

**Fix.** For 15 s after its own disk or its access to etcd has ended a campaign, a replica waits 2 s after each refusal. A pre-vote that is not refused is not delayed, and no rule of the handover changes.

| Fault, with the healthy replica in the worst rank | Simulated seconds until writes resume, before: median, maximum of 100 seeds | After |
| --- | --- | --- |
| The stalled leader resigns, and its successor lacks etcd | 65, over 200 | 6.4, 6.9 |
| A stalled replica campaigns first, and another lacks etcd | 62, over 200 | 6.4, 6.8 |
| Two replicas lack etcd | 28, over 200 | 4.4, 4.6 |
| One is stalled, one lacks etcd, and etcd has just returned for the third | 44, over 200 | 19, 20 |
| etcd returns for all three | 0.2, 0.3 | 0.2, 0.3 |

**Failed attempt.** With a backoff only for the replica without etcd, the second case took 11 s, and at most 21 s.

**Cost.** A replica whose fault has ended also backs off for those 15 s, which explains the fourth row. With a better rank, the maximum of that case rose from 6.5 s to 19 s.

**Tests.** The scenarios `stalled-leader-and-successor-without-etcd`, `stalled-candidate-and-candidate-without-etcd` and `two-candidates-without-etcd`, each with a mutation.
