# CRASH-01: a client without a login exhausted the memory of a node

**Found by** an independent test of limits and access control. A few hundred connections with 1 MB of short headers took a node past 4 GiB, and a body that
never arrived kept them open.

**Cause.** net/http limits the bytes of the headers of one request, not their count or the total. Only the body of a statement had a timeout. Any running
request protected its connection from the connection limit.

**Fix.** A wrapper above TLS counts what net/http reads as headers. It refuses many lines, and reserves the bytes above 32 KiB in a shared budget. Every request
starts with read and write deadlines, and protects its connection only after a login. A lower `MaxHeaderBytes` would refuse long parameters in URLs, and a count
below TLS cannot tell headers from a body.

The 600 connections of that test now peak at 104 MiB, and a request without its body ends after 10 s.

**Cost.** Clients without a login can use up the shared budget, and requests with long URLs then get code 202. Failed TLS handshakes are no longer logged on
this port. The ports of the coordinators were not examined.

**Tests.** `TestHeadersAreLimitedBeforeLogin` and `TestAbsentBodyEndsEveryRequest`.
