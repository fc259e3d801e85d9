# Rebuilds that each fitted filled a volume together

**Found by** reading the code (row S16).

**How it showed.** In the simulator, a node with room for one and a half images accepted two. A node receives up to eight at once, and each is abandoned when
the volume is full, which also takes the node's other replicas out of their in-sync sets.

**Cause.** Only each group's primary compared its image with the free space.

**Fix.** The offer states the image's size. The receiver reserves it in `ImportSpace`, which all shards share, and waits while other images need the space.

**Test.** `ImageTransferTest.acceptsOnlyTheImagesThatFitTogether`.
