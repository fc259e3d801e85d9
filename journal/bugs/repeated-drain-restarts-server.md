# A repeated `node drain --servers` restarted a server after the drain's cancellation

- **Found by** a model tester of the unreleased fixes, with `repeated_drain_restarts_server`.
- **Cause.** The drain's request got its first response, and the command went on to move whatever servers the node had by then.
- **Fix.** It moves servers only while the node is draining.
- **Test.** `NodeMaintenanceCommandTest.repeatedDrainMovesNoServerAfterItsCancellation`.
- **Cost.** One more request.
