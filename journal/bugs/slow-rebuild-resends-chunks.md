# A slow rebuild resent its whole window every 2 s

**Found by** reading the code (row S13).

**How it showed.** In the simulator, a receiver that needed over 2 s for a chunk was sent each chunk several times. On a slow network that adds 16 MiB per copy
to the connection's queue every 2 s, until the queue's limit of 256 MiB closes the connection or direct memory ends.

**Cause.** `CopySender` took a timeout for a loss.

**Fix.** After a timeout it sends a small `CopyProbe` behind the chunks, on their connection. It resends once, if the probe arrives without them.

**Rejected.** A backoff restarts at each step of progress, so each window would still wait behind the repetitions of the previous one.

**Test.** `ImageTransferTest`.
