# Small reads through other nodes halted a primary

Found by a model tester of 0.4.0 (`small_reads_exhaust_memory`). Reads of 32 KiB over a 1 Gb/s network ended in `OutOfMemoryError` within 10 s.

**Cause.** They were exempt from `ReadCredits`, so that they would not wait for large reads. Their replies queued without a bound, and each resend was read again.

**Fix.** Every read needs credit, and stays a running call until its reply has left. Small ones may use a reserve.

**Test.** The 32 KiB rows of `UnsentReadsTest`.

**Cost.** Two credits and two callbacks for each small read.
