# The test of entry nodes' shares depended on its seed

**Found by** a model developer, whose unrelated change shifted the simulator's random sequence.

**Symptom.** `ChunkRelayTest.sendsEachChunkOnceAndAShareToEveryReplica` required over a fifth of about 250 chunks for each entry node, with one seed.

**Cause.** The test was wrong: no release met that bound for every seed. Its unchanged set-up gives, for seeds 1 to 48:

| Build | Seeds that fail the old assertion | Smallest share in one seed | Shares of all chunks, primary first |
|---|---|---|---|
| Release 0.2.0, where seed 1 passed with 52 chunks of 250 | 17 | 0% | 49%, 29%, 22% |
| bef81c79, where idle nodes take turns | 11 | 15% | 43%, 31%, 26% |

A path's window grows with its receipts, as in slow start, and the primary's path is in use first. In a traced seed with shares of 60%, 25% and 15%, the standby's commits delayed
the receipts, the followers' windows were full at most choices, and so the windows decided the split. Even shares would gain nothing there, because no path is the limit.

**Fix.** `sharesChunksEvenlyAmongEqualPaths` limits the three paths equally, and requires over a quarter for each. The smallest share in 24 seeds was 28%.
`sendsOverAFifthToEveryReplicaOnUnlimitedPaths` keeps the old set-up. It requires over a fifth in the sum of 24 seeds, and over a tenth in each. The smallest share
in 400 seeds was 11.7%. The shares of release 0.2.0, which passed the old test, are below a tenth for seeds 5 and 18.

**Failed attempt.** The first replacement required only one chunk for each node on unlimited paths. A model reviewer judged that looser than the old test.
