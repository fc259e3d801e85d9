# A takeover by the older side of a split does not wait for the server that it restarts (open)

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** A server crashed while the peer held newer custody. The takeover was done before its restart was ready.
- **Cause.** `ServerStartWaiter` waits only after a new activation.
- **Considered, and not built.** A wait after every such takeover would fail `takeover && resync` for any server that is down. A wait only for absent servers would fail at once, because a host reports `crashed` until a restart has lasted 2 s, and no report tells an earlier crash from a new one.
- **Test.** `OrderedRecoveryTest.takeoverByTheOlderSideOfASplitWaitsForTheServerThatItRestarts`, expected to fail.
- **Cost** of leaving it: the exit code says nothing about that server. `custody status` does.
