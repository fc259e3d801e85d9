# A slow follower received chunks twice (R5)

- **Found by** a model-run rerun of R5's reproduction. With one follower at 16 Mb/s, a resync of 320 MiB was protected after 205 s on one build and after 307 s on a later one.
- **Cause.** A transfer kept 56 MiB uncommitted, a queue of 28 s at that rate. A follower takes a payload for lost after 8 s, and a shared payload expires after 10 s, so
  much of the queue was sent again, several times in one transfer. The faster build has the same false timeouts, and a rerun of the later code took 158 s with four of them. `FollowerWindow` was suspected; it only
  prevents the long queue for 15 s after the stand-down.
- **Fix.** Once a follower has stopped being an entry node, or a commit has exceeded `FollowerWindow`'s target, the transfer queues 4 MiB plus 2 s at its commit rate.
  A simulated resync of 160 MiB, whose minimum is 84 s, takes 90 s instead of 135 s.
- **Failed attempt.** The bytes committed in the last 3 s as the limit. Commits come in bursts, so the window grew with each until payloads timed out again (100 to 105 s).
- **Rejected, by reasoning only.** The limit for every transfer: it would slow any catch-up whose commits take seconds, as on a slow disk.
- **Cost.** For the rest of such a transfer, commits that take over 2 s for another reason lower its window towards 4 MiB. After a pause in commits, it needs several round trips to regain full speed.
  A queue that was full when the follower became slow can still be sent twice.
- **Test.** `SlowFollowerRateTest`.
