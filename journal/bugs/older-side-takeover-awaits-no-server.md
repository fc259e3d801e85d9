# A takeover by the older side of a split did not wait for the server that it restarts (partly open)

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** A server crashed while the peer held newer custody. The takeover was done before its restart was ready.
- **Cause.** `ServerStartWaiter` waited only after a new activation.
- **Fix.** The primary notes which servers are `crashed` or `stopped`, and have no process, when it supersedes newer custody. The command waits for those alone.
- **Rejected.** A wait for all servers would fail `takeover && resync` for any server that is down. The ordinary wait would fail at once, because a host reports `crashed` until a restart has lasted 2 s.
- **Cost.** No report tells an earlier crash from a new one, so a server that keeps crashing fails the command only after 60 s. The takeover has taken effect by then, and a plan's takeover does not wait.
- **Open.** The list is in the primary's memory, so a later primary waits for no server.
- **Tests.** `OrderedRecoveryTest.takeoverByTheOlderSideOfASplitWaitsForTheServerThatItRestarts` and `takeoverByTheOlderSideFailsIfTheServerThatItRestartsKeepsCrashing`. `takeoverByTheOlderSideWaitsThroughAChangeOfPrimary` is expected to fail.
