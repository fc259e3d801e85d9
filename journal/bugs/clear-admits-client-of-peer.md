# In a split, a clear admitted a guest that was still connected to the other side

- **Found by** a model tester of the unreleased fixes, with `clear_admits_client_of_peer`.
- **Symptom.** `attachment clear` without `--force` exited with 0 while north's guest was running. After the resync that guest followed its address, and overwrote the survivor's block.
- **Cause.** The check for connected clients asked only its own region's gateways.
- **Fix.** A clear that would admit a host of the peer's clients first has the peer ask its gateways. If the peer does not answer, the clear proceeds, so that a lost region blocks nothing.
- **Rejected.** Using the peer's entries, which need no new message. Those of a killed node look open, so the clear after an ordinary outage would be refused.
- **Test.** `StaleClientsTest.clearIsRefusedWhileAFencedClientIsConnectedInThePeer`, seen to fail without the fix.
- **Cost.** Such a clear takes one more round trip, or 4 s if the link is up and the peer is silent. While both sides keep their guests on `GROUP/DISK`, it needs `--force`.
