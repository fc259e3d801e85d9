# In a split, a clear admitted a guest that was still connected to the other side

- **Found by** a model tester of the unreleased fixes, with `clear_admits_client_of_peer`.
- **Symptom.** `attachment clear` without `--force` exited with 0 while north's guest was running. After the resync that guest followed its address, and overwrote the survivor's block.
- **Cause.** The check for connected clients asked only its own region's gateways.
- **Fix.** A clear that would admit a host of the peer's clients first has the peer ask its gateways. If the peer does not answer, the clear proceeds, so that a lost region blocks nothing.
- **Rejected.** Using the peer's entries, which need no new message. Those of a killed node look open, so the clear after an ordinary outage would be refused.
- **Test.** `StaleClientsTest.clearIsRefusedWhileAFencedClientIsConnectedInThePeer`, seen to fail without the fix.
- **Cost.** Such a clear takes one more round trip, or 4 s if the link is up and the peer is silent. While both sides keep their guests on `GROUP/DISK`, it needs `--force`.
- **Changed test.** `FlappingLinkIT` clears while the other side writes. It now repeats the clear with force for the groups with exactly this refusal. The check of the region's own clients comes first, so force hides none of those. A model that reviewed it asked that each such group also has a writer in the peer, which the test now checks.

## What an attack on this fix found

A model tester found three more within 20 minutes. Each has a case in `StaleClientsTest` that was seen to fail.

| Script | Cause | Fix |
|---|---|---|
| `clear_after_stand_down_admits_client` | The peer listed only connections to its present content, and a standby has none | It lists all with an entry. The check also covers inherited writers that were replaced |
| `standby_clear_unfences_client_in_active_region` | A fence ended with the peer's entry, although its client had meanwhile connected here | It stays while this region has an entry of that host, and then needs a clear here |
| `rightful_client_blocks_standby_clear`, whose refusal was a regression | The clients that a takeover had made stale stayed so after that side stood down | They end once it follows the peer |
