# Starting and repairing the embedded etcd

## A fresh ensemble took seconds to start

Every test, the drill and the "ensemble lost" procedure start an empty ensemble. Three members took 0.4, 1.2 or 2.2 s, in
steps of one second. The first guess was the election timeout, but the log of a fast run showed the election finishing
0.3 s after the start, and a 500 ms timeout does not produce whole seconds.

The steps match etcd's bootstrap check. A member binds its peer port, asks each other member for `/members` with a 1 s
timeout, and only then serves. Members launched together connect to each other's bound but silent ports. `embed.Config`
does not expose that timeout.

Time until five members are ready, alternating runs on a shared 32-core VM:

| Option | Runs, ms |
| --- | --- |
| Start at once | 219, 1,299, 3,105, 219, 2,130 |
| A member with an empty directory waits 75 ms times its index | 403, 404, 458, 435, 377 |

The offset was kept until the process [answered on its peer port throughout](ensemble-identity.md).

## A member that lost its disk

Started as a founder, it fails with "already been bootstrapped", and Raft would be unsafe if it did not. The usual repair is
three `etcdctl` commands and other flags. `lodestone coordinator` does them itself: with an empty directory it reads the
member list from another member's peer port, removes its former self, and joins as a new member. The peer port is used
because the client port does not answer until there is a quorum, which would delay every founding start.

## Browsers

The JSON gateway accepts any content type, so a web page could have deleted the registry of a loopback cluster with one form
post. etcd's CORS setting only hides the response. The gateway forwards `Origin` as gRPC metadata, and an interceptor
refuses requests that have it.
