# Two errors in ZooKeeper's log that have no effect

- **Found by** independent, model-run tests under load. Nothing was changed for either.
- **`DataTree: First digest mismatch`** follows a wipe. The leader writes its snapshot while transactions commit, and the member compares digests while it replays
  those that the snapshot already holds. One of three members, in one process, was wiped 25 times beside four writers of sequential, ephemeral and multi-operation
  transactions. It logged the error 18 times. After each join, all three had the same tree digest, and the written znodes' data, children and stats equalled those of
  another member. They were also equal after each of 13 restarts of all three, and none set its database aside.
- **Limit of that result.** By reading ZooKeeper 3.9.6, such a replay can lose a child if its parent is deleted and created again during the snapshot. The only parents that Custody
  deletes are job records, and it refuses the ID of a deleted job.
- **`ZooKeeperCriticalThread: Severe unrecoverable error`** was in the testers' logs 8 times, always from `FollowerRequestProcessor`. A follower forwarded a request
  while its connection to the leader closed. By reading, the error only marks that term's server as failed, which it is already, and the election creates a new one. The
  client gets a lost connection, as in any election.
