# A deposed ZooKeeper leader could confirm an outdated answer

- **Found by** reading. It was not reproduced on real processes.
- **Cause.** The control plane took `sync` for a linearizable barrier. It asks only the leader, which answers for up to `syncLimit`, about 2.5 s, after the others have elected another.
- **Where an answer could be wrong.** Writes are compare-and-set, so only answers that write nothing: a `node drain` poll that finds no replica, a `group recover` that finds no
  waiting group, and "unknown job" for a job that the new leader has stored. An operator acts on each.
- **Fix.** Those first commit an empty transaction (`QuorumBarrier`). A job's lookup does so only before it answers that there is no such job.
- **Rejected.** A transaction for every `sync`. Each node confirms its caches every second, and clients poll jobs, so an idle region of 160 nodes would log 160 transactions a second.
  A running job's progress can therefore still be 2.5 s old. The lists of jobs and audit events got the barrier [later](lists-confirmed-by-deposed-leader.md).
- **Test.** `MaintenanceTest.confirmsDrainProgressWithQuorum` checks that each poll takes a zxid. No test deposes a leader.
