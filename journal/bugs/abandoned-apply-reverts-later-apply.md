# An abandoned apply without `X-Change-Count` undoes a later one

Found by a model tester of 0.4.0, with `abandoned_apply_reverts_later_apply`. The request waited at a paused node, on a connection that stayed open.

**Cause.** Without the header, only a closed connection superseded a request.

**Fix.** `PauseMonitor` samples the change count. A request of any route that is handled across a gap of 1.5 s, or just after one, is superseded by a related change within that gap.
An apply is also checked against the count at the arrival of its headers. Refusing every request after a gap would have failed programs on any overloaded node.

**Test.** `PauseMonitorTest`, `DelayedApplyTest`. The latter raced with the start of the request's handling, and now waits for `100 Continue`.

**Cost.** Two ZooKeeper reads a second on each node, and a transaction for each such apply. Concurrent applies of one group without the header can supersede each other.
A request that a proxy or the network delays as a whole looks like a new one, and only the header can protect against it.
