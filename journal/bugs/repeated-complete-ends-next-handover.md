# A repeated completion ends the next handover

Found by a model tester of 0.4.0, with `repeated_complete_ends_next_handover`. The repeat of `attachment handover --complete` fenced a guest in the middle of its next migration.

**Cause.** The group knew only the ID of the latest declaration. Its guard against delayed requests compares a log index, which the API read anew for each attempt.

**Fix.** The [request records](../request-records.md) keep the first attempt's log index, so the same guard refuses a repeat, also on a primary of 0.4.0. A new epoch deletes the handovers, so a server without
one refuses a request from before the last change of spec or custody.

**Test.** `RepeatedRequestsTest` for the index, and `RepeatedServerRequestTest` for the guard. The latter used to read the index anew, as the API did.

**Cost.** Two more ZooKeeper transactions for each request. An apply within the milliseconds of a server's first move refuses that move.
