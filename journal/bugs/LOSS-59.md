# LOSS-59: the TTL no longer recognized a default that 9e569eb had wrapped

**Found by** an independent test of the fix of [WRONG-75](WRONG-75.md), which caused it. 9e569eb stored the default 2149-06-06 as a time of 2013. After the upgrade, a TTL on that column deleted the row.

**Cause.** A stored value counts as [wrapped](LOSS-02.md) if it equals the result of an overflowing default. That result was now the saturated one.

**Fix.** The value is also compared with the results under the functions of formats 1 and 2.

**Cost.** Two more evaluations for each row whose default overflows.

**Test.** `TestTTLKeepsDefaultThatFormat2Wrapped`.
