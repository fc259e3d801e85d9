# The history drew a standby as released

- **Found by** an independent, model-run test of the console in a real browser (C7): fail over and back, kill north, take over in south.
- **Cause.** A released region becomes standby without an event. The drawing infers that from the peer's takeover, and took a missing
  history for one without a takeover. Epochs do not tell the two apart: south's next one is 4 in both cases.
- **Fix.** The time after a release is labelled "Released or standby", unless the release is still in effect, or ended in a stand-down or in the peer's next epoch.
  A first version trusted a peer's history that looked complete, as that of a region which was replaced or restored from old media does.
- **Cost.** The time of a lost handover is not recovered, and a release that its region took back has that label too.
- **Tests.** `changes.test.js`, "does not draw a standby as released while the peer does not answer", and `model.test.js`.
