# A host's shutdown stopped a group together with its indirect dependant (partly open)

- **Found by** a model that read the code; reproduced by its test.
- **Symptom.** With `web` after `orders` after `db`, and no instance of `orders` on the host, `web` and `db` got their signals together.
- **Cause.** `ShutdownOrder` followed only direct dependencies, and a host knows only those of its own groups.
- **Fix.** It follows whole chains. A group whose chain leaves the host stops before every group whose chain does not, which cannot form a cycle.
- **Open.** Two groups whose chains both leave the host still stop together (`followsAChainThatLeavesThisHostTwice`, expected to fail). Their order needs the whole graph on each host, which no message carries.
- **Cost.** An unrelated group can wait for one more stage of the shutdown.
- **Test.** `ShutdownOrderTest.followsAChainThroughAGroupWithoutAnInstanceOnThisHost`.
