# A new primary could send a payload whose buffer it had released

- **Found by** a model, from reading. The crash itself was not provoked.
- **Cause.** An entry node that had just become the primary cached a chunk's blocks for the followers, and also logged them. Applying the entry released the buffer, which stayed in the cache for up to 10 s. A late request for it would have thrown, and halted the node.
- **Fix.** A payload leaves the cache when the local replica takes it, on a primary as on a follower.
- **Cost.** None.
- **Test.** `PayloadServerTest.dropsACachedPayloadOnceItsReplicaHoldsIt` failed before the fix.
