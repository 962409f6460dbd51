# TEST-201: The history check accepts an acknowledged conflict

- **Found by:** A model that wrote none of the code, by comparing the project's check with its own.
- **How it showed:** The check passed on histories with LOSS-201.
- **Cause:** It excused every conflict that could have been queued, and sent none for a batch that could have been.
- **Fix:** A batch records whether its table has `insert_queue = 1`. One permanent table has the default: there an acknowledged conflict and a queued insert are violations, and every saved token can get a conflict. Each run with several shards first stops one, sends it a conflict, and must get an insert queued. The drill asks for the queue, and holds a quorum fault until an insert was queued.
- **Cost:** About 2 s for each history.
- **Test:** `TestCheckJudgesQueuedInserts`, `TestPromisesHoldUnderFaults`, `TestLocalDrillPassesWithFaultyShard`
