# The rebuilds of many groups in one shard did not end under writes

Found by a model tester who attacked the fixes for 0.5.0, with `queued_rebuilds_never_end`: eight groups of 32 MiB, each written at 8 MiB/s, on volumes of 704 MiB, and an empty node behind 48 Mb/s.
None was in sync after 240 s and 57 images.

**Cause.** [The rounds of a paced rebuild](rebuild-never-ends.md) halve only while the writer is limited, and the limit ended after 3 s without progress. Each round queued for a new permit, and a copy that shares a slow path
pauses that long by itself. The writer then changed its whole disk again.

**Fix.**
- A paced round starts at once, with up to six extra permits. First images wait meanwhile, so few groups are paced at a time. A group that cannot write still passes them all.
- A pause no longer ends the limit. From 3 s on the group gets an allowance that doubles every second, and after 15 s it is free.
- A paced round has chunks of 128 KiB, so progress is confirmed eight times as often.

| Build (one run each, on a shared machine) | In sync | Longest write |
|---|---|---|
| The permits alone | 6 of 8 after 240 s; the last two kept growing again | 5.6 s |
| With the allowance | All after about 210 s | 6.7 s |
| With the small chunks too | All after about 195 s, with 36 images | 3.3 s |

**Tests.** `QueuedRebuildsTest` fails without the fix. `CopyPacerTest` and the new case of `PermitQueueTest` were written with it. No test covers the chunk size.

**Cost.** One wire field; a node of 0.4.0 ignores it and queues the round as before. A shard can hold 16 chunks for up to eight copies. If a paced copy stops although its node still answers, the group's writes are slow for 15 s instead of waiting 3 s.

**Wrong guesses.** The permits looked like the whole cause. And the simulator's test cannot compare end times: with the rebuilt groups' writers running, both builds take minutes of CPU time, and without them the old one ends too. It checks the wait between rounds.

**Rejected.** Pacing the queued groups too, which would slow them for the length of the whole queue. Keeping the permit between rounds, which would hold the export permit while waiting for the import permit, and so can deadlock.
