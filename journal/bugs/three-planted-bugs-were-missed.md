# Three planted bugs were no longer caught

**Found by** rerunning the 91 planted bugs of `storage`, `restart`, `operations` and `simulator`. The product was right in each case.

| Planted bug | Why it was missed | Caught now by |
|---|---|---|
| `run-trimmed-during-rewrite` | No seed of `StoreModelTest` reaches it any more | `RewritePlannerTest` (new) |
| `regained-gateway-accepts-old-connection` | By reading, the gateway's own rule for an older connection hides the primary's | `LateWriteTest.primaryRejectsAnOldAttachmentAfterItsGatewayHasOpenedANewSession` (new), which bypasses the gateway |
| `reseed-awaits-lost-peer` | No seed of `SimulationTest` reaches it any more | `LostPeerTest` |

The last two moved to `scripts/planted-bugs/directed`. The second also left `checker`, whose clients all pass through a gateway; it was not rerun there. No seed or workload changed.
