# One early exit started the next boot order

Found by a model tester of 0.4.0 (`crash_skips_boot_order`). The application started 6 s before its database was ready.

**Cause.** A server in backoff counted as settled.

**Fix.** It holds up the next stage within the `ready_timeout` of its first start.

**Test.** `OrderedRecoveryTest.bootOrderWaitsForReadiness`.

**Cost.** A server that always exits delays the later ones by its `ready_timeout`.
