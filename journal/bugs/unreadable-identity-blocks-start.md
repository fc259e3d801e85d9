# One unreadable sector in `identity.json` kept a node from starting

- **Found by** a tester (a model), with a loop device whose sector fails reads until it is overwritten.
- **Showed** as `identity.json: cannot be read: Input/output error` at each start, with all of the node's replicas out of service.
- **Cause.** `DataDirectory` read the only copy of the file.
- **Fix.** `identity-copy.json` is a second copy. A start uses it if the first cannot be read or parsed, checks the owner and the region as before, and rewrites the other file.
- **Rejected.** Rebuilding the identity from the configuration: that would adopt another node's or region's directory. Failing the start if the rewrite fails: a node must start on a full volume.
- **Cost.** One more file. A directory of an earlier release has its copy only after its first start with free space. The files have no checksum, so a flipped bit that leaves valid JSON still causes a refusal.
- **Tests.** `DataDirectoryTest`: `repairsEitherUnreadableIdentityFileFromTheOther`, `addsTheIdentityCopyToADirectoryOfAnEarlierRelease`, `refusesDirectoryWithoutAReadableIdentityFile`.
