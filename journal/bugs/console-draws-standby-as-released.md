# The history drew a standby as released

- **Found by** an independent, model-run test of the console in a real browser (C7): fail over and back, kill north, take over in south.
- **Cause.** A released region becomes standby without an event. The drawing infers that from the peer's takeover, and took a missing
  history for one without a takeover. Epochs do not tell the two apart: south's next one is 4 in both cases.
- **Fix.** Where the peer's history is missing, truncated or lacks the group's creation, the time after a release is labelled "Released or standby", unless the
  release is still in effect or ended in a stand-down.
- **Limit.** The time of the handover is not recovered. The history of a replaced peer that did not create the group, or of one restored
  from old media, is still taken as complete.
- **Tests.** `changes.test.js`, "does not draw a standby as released while the peer does not answer", and `model.test.js`.
