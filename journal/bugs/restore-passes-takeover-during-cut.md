# A restore in place passed a takeover during a cut (W2, last part)

- **Found by** the model that fixed the command's checks, and shown in the simulator.
- **Symptom.** The link was cut, and the other region took over while the restore stopped the servers. The superseded side rose to the newest epoch,
  so it could not stand down, and the other side restarted no server.
- **Cause.** The region took the absence of a report for the absence of a takeover.
- **Fix.** The restore needs a fresh answer from the peer before the stop, and another one after it. The servers stay stopped while it waits, and new attaches are deferred.
  A first version checked the clients after that answer, which a second reader found to leave an interval of seconds.
  The first may be missing only if the operator has chosen this side, by a takeover or with `--region`. If the first came, the second must too.
- **Rejected.** Refusing every restore without the peer prevents the recovery after a region's loss. A restore without a new epoch does not fence
  guests on `@EPOCH`. Marking a restore's epoch as no later custody would give the resync's rule a second order besides the epochs.
- **Cost.** Two round trips. During a cut, a side that has not taken over needs `--region`, or `target.allow_unreachable_peer`; the console cannot restore it.
  A cut during the stop restarts the servers for nothing.
- **Limit.** A side that is chosen during a cut passes whatever it cannot see, as a takeover does. So does a restore that is logged just after the peer's
  last answer, if the peer takes over before it hears of it. Without messages, no region can order these.
- **Tests.** `BackupRetentionTest.staysBelowPeerThatTakesOverDuringCutWhileServersStop` and `startsRestoreDuringCutOnlyIfUnreachablePeerIsAllowed`,
  `ServerStopTest.startsNoServerBetweenTheStopForARestoreAndTheRestore`, `refusesRestoreAfterCutDuringItsLastCheckForClients` and `defersAttachWhileRestore*`, `BackupChangeCommandsTest.allowsUnreachablePeerOnlyIfRegionIsChosen`.
