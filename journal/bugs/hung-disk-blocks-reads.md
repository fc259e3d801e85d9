# A primary with a hung disk kept its role as long as nothing was written

**Found by** an independent, model-run test of public bug reports (row H6).

**How it showed.** Reads got no reply in 70 s, while two healthy replicas existed and the status showed no stall.

**Cause.** The only watchdog of the disk was a log sync, which returns at once when nothing is pending.

**Fix.** While background reads run, the watchdog also reads one page from the device. After 20 s without an answer the shard stops answering, and
its groups go on elsewhere. The age of the reads themselves was rejected as the signal: a large, scattered read is slow on a healthy disk too.

**Cost.** Up to four small reads per second and shard, while it has reads in progress.

**Test.** `HungDiskTest`.
