# A suspected fault of the link that breaks no promise

**The failure of one busy shard's connection is detected only after 32 s.** That is the failure detector's limit in the simulator, which can drop a connection's messages and keep it open.
The real transport closes a connection whose frames stay unanswered for 3 s (`ConnectionTimeoutTest`). While it is closed, `RemoteNode.findUsableMailbox` sends no heartbeat of that shard over the
node's heartbeat connection, so the detector needs 2 s more. This follows from reading; it was not run on real processes.
