# `group recover` said "loses nothing" when only damaged copies remained

- **Found by** a model tester, once, beside [another bug](wiped-former-replica-blocks-repair.md), and reproduced in the replication simulator.
- **Symptom.** `group rebuild` had named two replicas, and the third was lost. The command continued from the two, and said that it loses nothing.
- **Cause.** `GroupRecovery.planRemoval` counted complete logs, and ignored the reports' damage marks.
- **Fix.** If every remaining copy is marked, the message says so, and names the nodes that may have the only intact blocks.
- **Rejected.** Requiring `--accept-data-loss`: that plan gives the lost nodes' copies up, whereas this one leaves them to repair the others if they return.
- **Cost.** None. The outcome and `risks_data_loss` are unchanged.
- **Test.** `RecoveryTest.saysWhenEveryRemainingCopyAwaitsARebuild` failed before the fix.
