# CRASH-01: clients without a certificate could exhaust the memory of a coordinator

**Found by** a review for the cause of [the node's bug](CRASH-01.md). 8,000 connections with an unfinished TLS hello took a coordinator to 1,268 MiB.

**Cause.** etcd limits its client port only by the file descriptors, and its peer port not at all. `embed.Config` takes no listener.

**Fix.** With TLS, etcd starts without ports, and the coordinator serves its handlers on listeners that allow 1,024 and 128 unfinished handshakes, for 10 s each.
Above that the oldest is closed. The same connections now peak at 317 MiB. A relay in front of etcd was rejected: it needs a second TLS connection, or a socket file with a short path.
A cluster without TLS is on loopback and has no login, and keeps etcd's listeners.

**Cost.** A flood can close the handshake of a real node, which retries; established connections stay. With TLS, etcd's lock and election services, `/debug/vars`, `/v3beta` and the
gateway's WebSocket are no longer served. Lodestone uses none of them.

**Tests.** `TestCoordinatorLimitsUnfinishedHandshakes` and `TestCoordinatorServesMonitoringAndGatewayOnlyToMembers`.
