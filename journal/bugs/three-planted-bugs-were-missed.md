# Three planted bugs were no longer caught

**Found by** rerunning the 91 planted bugs of `storage`, `restart`, `operations` and `simulator`. The product was right in each case.

| Planted bug | Why it was missed | Caught now by |
|---|---|---|
| `run-trimmed-during-rewrite` | No seed of `StoreModelTest` reaches it any more | `RewritePlannerTest` (new) |
| `regained-gateway-accepts-old-connection` | A gateway now rejects an old connection itself, once it has acknowledged a newer one's write. The primary's fence decides only if the gateway has opened a session without acknowledging a write, as when a client disconnects during its first write | `SimulationTest.rejectsLateWritesThroughReconnections` (new), in at least 10 of 100 seeds, and `LateWriteTest`. Also the history checker, whose `AbandoningWriter` now adds such a disconnection: 19 violations in one run |
| `reseed-awaits-lost-peer` | The patch no longer planted its bug. Since 086eeb2b a reseed waits at most 4 s for a silent peer, so removing the forced takeover's way out only delayed that takeover | `SimulationTest`, unchanged, in at least 10 of 300 seeds: the patch now removes the timeout too. The old patch is `directed/takeover-awaits-reseed-timeout`, which `LostPeerTest` catches |

**Failed attempt.** The last two were first moved to `scripts/planted-bugs/directed`, and the second was taken out of `checker`. A model reviewer judged that looser: no randomized test covered them.
