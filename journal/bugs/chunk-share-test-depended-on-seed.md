# The test of entry nodes' shares depended on its seed

- **Found by** a model developer, whose unrelated change shifted the simulator's random sequence.
- **Symptom.** `ChunkRelayTest.sendsEachChunkOnceAndAShareToEveryReplica` required over a fifth of the chunks for each entry node. It failed for 7 of 24 seeds, where one node got as little as 15%.
- **Cause.** The test was wrong. Shares follow the rates of the paths, but its paths were unlimited, and the standby's commits set the rate.
- **Fix.** That test now requires that every node gets chunks. `sharesChunksEvenlyAmongEqualPaths` limits the three paths equally, and requires over a quarter for each. The smallest share in 24 seeds was 28%.
