# One slow standby node paced the groups of all other nodes

- **Found by** an independent, model-run test of lag and status.
- **Symptom.** With one standby node limited to 2 Mb/s on an idle 1 Gb/s link, groups on other nodes were paced in half of the samples.
- **Cause.** Chunks that queued for that node filled the region's one window, so no other transfer got credit.
- **Fix.** `SlowPathDetector` marks a path that needs far longer for a chunk than the region's fastest large chunk did (`ChunkLatency`). Its bytes leave the region's window, and are limited to 128 KiB.
- **Rejected, by reasoning only.** A limit on every path, or an exemption by the age of a chunk, cannot tell a slow node from a slow link, where the window is what enforces priorities.
  The link's delay cannot either, because small chunks pass a fair queue quickly.
- **Cost.** Two wire fields. When a link suddenly becomes that slow, its paths can share it equally for up to 12 s, whatever their priorities.
- **Open.** A node that gives each path over 2 Mb/s is not marked. In the model, with three paths and more demand than it can take, other groups' deltas of 5 MiB need up to 147 s at 8 Mb/s,
  50 s at 16 Mb/s, 8 s at 24 Mb/s and 1.6 s at 64 Mb/s, instead of 0.3 s. The model has no pacing. On real processes, with 9 or 30 groups and the node at 8, 12, 20 and 24 Mb/s,
  the other groups were paced in at most 5 of 225 samples, and in none in three of the five runs.
- **Failed attempts.** Each limited a path whose chunks are late to 64 KiB plus what it had just delivered. All three passed the case of 8 Mb/s, and all took a slow link for a slow node.

  | The limit began | Harm in the model |
  |---|---|
  | Whenever a chunk took longer than the link needs for the region's window at its peak rate | Slow starts triggered it. A protected delta lost 22% to background flows on a full link, and `StormTest` failed |
  | Only if the region also delivered under 40 Mb/s | On links of 8 to 40 Mb/s, a protected delta beside a storm took up to 84 s instead of 30 s |
  | Only if the region had also delivered 80 Mb/s in the last 12 s | On FIFO links of 40 to 64 Mb/s, it took up to 36 s instead of 27 s. On real processes, 14 of 900 samples were paced, and none without the change |

- **Test.** `SlowReceiverTest`. Its case of 8 Mb/s is expected to fail.
