# Late answers multiply the custody traffic (open)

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
- **Not fixed, and no fix was run.** These were rejected by reasoning only.
  - A longer resend interval delays contact after a failover, and with it the holding of the recovery point.
  - Answering each pending query once, or through fewer followers, saves under half of the messages.
  - A group cannot tell from its own answers that the direct path works, because it sends all repeats before the first answer arrives. A fix needs that evidence, and a round-trip estimate, for each shard and peer node.
- **Test.** `LateAnswerTest.idleGroupSendsFewMessagesWhileAnswersAreLate`, expected to fail: an idle group sends 90 messages in 90 s instead of 8.
