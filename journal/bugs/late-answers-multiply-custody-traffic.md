# Late answers multiplied the custody traffic

- **Found by** a model-run test suite on 2 cores that other work shared. `CrashedResyncIT` timed out, and `FlappingLinkIT` sent 19.6 MB against its limit of 14.7 MB.
- **Cause.** `PeerChannel` resends an unanswered query after 0.5 to 2 s, however long answers take. `QueryResponder` takes a repeat for a lost answer, and answers it through all three replicas, which is
  new since 0.2.0. When event loops fall behind, that traffic keeps them behind.
- **Measured** with a build that counted messages, on 2 shared cores.

  | Run | Result |
  |---|---|
  | `FlappingLinkIT`, reduced to one round | The last resync took 42 s. Its 44,000 queries and answers were 7.9 MB, and its chunks 2.7 MB. No transfer rewound |
  | `CrashedResyncIT`, with about 1.75 cores | Its 5,000 groups needed 5 minutes to become protected, at up to 5,000 queries and answers a second |
  | `CrashedResyncIT`, three runs at load averages of up to 335 on 32 cores | Two timed out in that step, and one in the first resync |

  No run had 2 cores to itself.
- **Rejected** by reasoning only:
  - A longer resend interval delays contact after a failover, and with it the holding of the recovery point.
  - Answering each pending query once, or through fewer followers, saves under half of the messages.
  - A group cannot tell from its own answers that the direct path works, because it sends all repeats before the first answer arrives. A fix needs that evidence, and a round-trip estimate, for each shard and peer node.
  - A timeout from a measured round trip has no estimate for the first late exchange, and an outage inflates it.
  - One message for all groups' reports saves frames, but not the building and handling of each report, which is what loads the event loop.
- **Fix.** `PathMonitor` pings a peer node for all groups that wait for it. The ping and its reply pass through the same queues as the reports,
  and a query is resent only after a later ping has returned, or on a new connection or primary. A command's query still gets two early copies through other nodes.
  Each pending query is answered once, and only to its sender: the replicas' own probes now reveal a broken path to the primary.
- **Failed attempt.** The first rule for that handover compared the primary's present silence with a follower's earlier replies. When the peer region died, it moved the role for nothing and delayed an automatic takeover, which `takesOverFromARegionThatIsLostNodeByNode` caught.
- **Two tests failed by chance** on that attempt, because any change in the message count shifts the simulator's random numbers. Neither was changed.
  `reachesRecoveryPointBoundInMostSeeds` got 5 of its 10 seeds; of 200 seeds, 170 reached the bound, against 176 before.
  `resendsRefusedWritesTogetherAndAppliesThemInOrder` failed for 6 of 16 seeds, against 7 before, which is a weakness of the resending of refused writes.
- **A test was replaced.** The reseed case of `StrictPolicyTest.holdsWritesUntilTheOutageEnds` submitted a reseed and then waited for a write, so the two raced. With the new random numbers the reseed won,
  and the write was held, as the policy requires. `holdsWritesUntilAReseedEnds` has the same assertions, with and without a write before the reseed.
- **Test.** `LateAnswerTest.idleGroupSendsFewMessagesWhileAnswersAreLate`. Before the fix, an idle group sent 90 queries and answers in 90 s instead of 8.
  It does not count pings and probes, whose rate is fixed for each node pair.
