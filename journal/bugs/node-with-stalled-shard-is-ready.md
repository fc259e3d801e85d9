# A node with a stalled shard stayed ready

- **Found by** a fault scenario, whose client stayed with that node.
- **Symptom.** The node reported the shard's groups as unavailable, although the other nodes reached them, and clients kept choosing it.
- **Cause.** Only `/v1/health` watched the event loops, with a limit of 60 s.
- **Fix.** `/v1/ready` fails once a loop has been stuck for 10 s, so commands and load balancers choose another node.
- **Test.** `StalledShardIT`.
