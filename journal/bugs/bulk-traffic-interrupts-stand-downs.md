# Bulk traffic to one slow node interrupts stand-downs (open)

- **Found by** the storm benchmark, and reproduced by an independent, model-run test of lag and status.
- **Symptom.** With one node of the losing region limited to 8 Mb/s, 90 stand-downs took up to 157 s, or some ended `interrupted`.
- **Suspected cause.** Heartbeats share the node's network queue with mirror and replication data. The node is suspected, and its groups change primary, which aborts the attempts in flight.
- **Partial fix.** The limit on [slow paths](slow-node-filled-link-window.md) shortens that queue for the link's traffic. Replication inside the region still queues up to 16 MiB for each follower.
- **Result.** Four runs took 18 to 27 s. With branches all stand-downs were `done`; without them, 1 and 3 of 90 were still `interrupted`.
- **What a fix needs.** Flow control by delay on replication, which was not attempted. An automatic retry would break the rule that an interrupted group waits for the operator.
- **Effect.** No data is lost. An `interrupted` group keeps its custody, and the same command completes it.
- **Test.** `SlowNodeResyncTest.completesEveryStandDownBesideBulkTraffic`, which is expected to fail.
