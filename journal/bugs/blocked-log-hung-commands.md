# A blocked standard error hung every change through that node

- **Found by** an independent, model-run test of public bug reports.
- **Symptom.** With the reader of one node's log stopped, `takeover` never returned, and the node stayed ready.
- **Cause.** Each thread wrote its own log lines. A node could not even halt, because it logs the reason first.
- **Fix.** `NodeLog` puts Logback's `AsyncAppender` before the console, and never blocks. A halt or exit waits up to 1 s for the queue.
- **Cost.** Lines beyond 16,384 are dropped without a count, `INFO` lines first. SIGKILL loses the lines that are still queued.
- **Test.** `NodeProcessTest.runsAndExitsWhileStandardErrorIsBlocked`.
