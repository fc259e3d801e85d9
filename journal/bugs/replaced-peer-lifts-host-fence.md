# Replacing the other region lifted the fence on its clients

- **Found by** a model that read the unreleased fixes, and reproduced in the simulator. A model tester showed it independently, with `replacement_unfences_peer_host`.
- **Symptom.** After a split, the losing region was lost and replaced. Its former client of `g/d` then wrote onto the survivor's disk.
- **Cause.** The fence lasted while the peer reported the client's address, and a replacement reports none.
- **Fix.** When a region learns that its peer was replaced or rolled back, it keeps the fenced addresses until `attachment clear`. `status` names them.
- **Test.** `StaleClientsTest.clientOfTheOtherSideStaysFencedAfterThatRegionIsReplaced`, seen to fail without the fix.
- **Cost.** One `attachment clear` after such a replacement, for hosts that write without `@EPOCH`.
