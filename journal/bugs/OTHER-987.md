# OTHER-987: the status said that a full replica catches up by itself

- **Found by:** A model that wrote none of the code, together with [HANG-981](HANG-981.md).
- **How it showed:** A replica was too full to fetch. One problem named the failing fetch, and another had the action "None. It catches up by itself."
- **Cause:** The action of a lagging replica ignored its failing work.
- **Fix:** The report of a failure says whether it blocks the catch-up: fetches, the transfer of a manifest, and the reading of block IDs. The action then says that the replica cannot catch up until the cause is removed. Other failing work does not change it.
- **Test:** `TestStatusDoesNotPromiseCatchUpOfFullReplica`.
