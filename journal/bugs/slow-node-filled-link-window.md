# One slow standby node paced the groups of all other nodes

- **Found by** an independent, model-run test of lag and status.
- **Symptom.** With one standby node limited to 2 Mb/s on an idle 1 Gb/s link, groups on other nodes were paced in half of the samples.
- **Cause.** Chunks that queued for that node filled the region's one window, so no other transfer got credit.
- **Fix.** `SlowPathDetector` marks a path that needs far longer for a chunk than the region's fastest large chunk did (`ChunkLatency`). Its bytes leave the region's window, and are limited to 128 KiB.
- **Rejected, by reasoning only.** A limit on every path, or an exemption by the age of a chunk, cannot tell a slow node from a slow link, where the window is what enforces priorities.
  The link's delay cannot either, because small chunks pass a fair queue quickly.
- **Cost.** Two wire fields. When a link suddenly becomes that slow, its paths can share it equally for up to 12 s, whatever their priorities.
- **Open.** A node that gives each path over 2 Mb/s is not marked. In the model, with three paths and more demand than it can take, other groups' deltas of 5 MiB need up to 147 s at 8 Mb/s,
  50 s at 16 Mb/s, 8 s at 24 Mb/s and 1.6 s at 64 Mb/s, instead of 0.3 s. The model has no pacing, which would lower those figures. No fix was tried: a lower threshold also marks new connections, and one by
  latency also marks the paths of a slow link. Telling those apart needs a probe of whether other paths raise the region's rate.
- **Test.** `SlowReceiverTest`. Its case of 8 Mb/s is expected to fail.
