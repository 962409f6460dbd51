# A shorter drain, and queries that cannot stop it

## Questions for separate machines

1. On 8 shards of two-core machines: which functions, packets and waits make up a row's cost, outside the server too? On one machine a byte between nodes is almost free, and a round trip takes no time.
2. On 40 shards, where the slowest machines and the number of connections matter: what does each change of the insert path gain, and why do the connections end so far apart?
3. There too: the time to current against 81409328, the table of overload, a zone's power loss, and a wipe of 999 nodes on the new transport.
4. On the smallest cluster of eight-core machines that shows it: why does the rate for each shard halve while cores are idle?
