# A refused resync claimed that custody had changed after its submission

- **Found by** a model, as a lead, and confirmed in the simulator.
- **Symptom.** `epoch_changed` said "custody has changed since this request was submitted", although the peer's takeover preceded the request.
- **Cause.** Without `peer_epochs`, a job records the epoch of the peer's last report, which can predate a takeover. Nothing orders that takeover against the submission, so the refusal itself is right.
- **Fix.** The message gives the epoch at which the peer was last seen, and its present one.
- **Test.** `OutdatedRequestTest.standsDownOnlyToPeerEpochThatClientHasSeen`.
