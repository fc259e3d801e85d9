# A refused restore left the superseded side's servers stopped, and did not say so

- **Found by** a model that read the restore's second check, and reproduced in the simulator. The peer takes over while a restore in place stops the servers.
  The restore is refused for `split_brain_risk`, the servers stay stopped, and the refusal, which promises that nothing has changed, did not mention them.
- **Cause.** Two promises conflict: a refusal changes nothing, and no server starts once the peer is known to hold newer custody. No earlier check avoids that,
  because the peer can take over at any moment of the stop, without a message.
- **Fix.** The servers stay stopped, because starting them would add a second writer to a known split. The refusal of a restore or a deletion now says so.
- **Cost.** That side runs no servers until it takes the group over again. The peer runs them.
- **Test.** `ServerStopTest.reportsServerThatTakeoverDuringRestoreLeavesStopped`.
