# A node that resumed from a pause denied that a new group exists

- **Found** once in a recorded history, on an overloaded machine.
- **Reproduced** on 0.3.0 with 2 of 3 nodes: pause a node for 12 s, create a group, start `qemu-io` against that node, and resume it.
- **Cause.** The gateway gave its catalog 250 ms to show the group. A node that must first reconnect to ZooKeeper needs longer.
- **Fix.** Before it refuses an unknown name, the gateway synchronizes its catalog with ZooKeeper's leader. If that is impossible for the 60 s of an attach, the refusal says so.
- **Rejected.** A longer allowance delays every mistyped name, and is still a guess.
- **Cost.** One ZooKeeper `sync` for each attach to an unknown name.
- **Test.** `CatalogLagTest`.
