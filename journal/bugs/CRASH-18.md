# CRASH-18: a request made a stopping coordinator panic

**Found by** a check of the coordinators' exit status. After SIGTERM, a coordinator that was answering `Status` ended with a nil dereference in bbolt, and exit status 2.

**Cause.** The coordinator skips etcd's shutdown of the listeners, which waits 6 s for open watches. Requests therefore reached the database after `HardStop` had closed it.

**Fix.** Before `HardStop`, an interceptor refuses new requests, and cancels and awaits the running unary ones. Clients get etcd's own "server stopped" error.

**Cost.** A read lock and a context for each request; not measured.

**Test.** `TestCoordinatorStopsCleanlyDuringRequests`.
