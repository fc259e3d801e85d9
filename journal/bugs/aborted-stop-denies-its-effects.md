# An interrupted, cancelled or refused command hid what its stop had done

- **Found by** independent, model-run testers of managed servers.
- **Symptoms.** A failover whose primary was paused while its servers stopped ended as "interrupted before anything changed", although they exited and restarted.
  No result named a server that such an attempt had killed. On a superseded side, a cancelled release promised a restart that never came, and a refused failover did not mention its stop.
- **Cause.** Only a result of `done` described the stop. A resync is not affected: it stops servers after its point of no return, and a new primary completes it.
- **Fix.** Every interrupted or cancelled attempt says that custody and data are unchanged, and when servers restart. It names the logged kills. A new primary keeps those that it found
  at its start, because a restart removes them from the log's list. Release, failover, restore and deletion share one description of a refusal after the stop.
- **Cost.** A cancelled group's text is derived when its job is read, so older jobs show the new wording too. Their outcomes are the same.
- **Limit.** A kill is not named if it follows the result, or if a second primary fails after the restart and before the result.
  The first needs a cancellation to wait for `stop_grace`, and the second a log record that keeps kills by attempt. `ServerStopTest.abortedFailoverNamesAKillThatFollowsTheAbort`
  and `abortedFailoverNamesAKillAfterTwoPrimaryFailures` are expected to fail.
- **Tests.** `ServerStopTest`: `failoverThatIsInterruptedWhileServersStopReportsTheirRestart`, the two after it, and `restoreThatIsRefusedForClientsNamesTheServerThatItKilled`. `JobSubmitterTest`: `cancellationAfterAnInterruptedAttemptDoesNotDenyItsStop` and the next.
