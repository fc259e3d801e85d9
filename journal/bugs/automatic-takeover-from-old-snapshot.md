# With a witness, an automatic takeover used a snapshot of any age

- **Found by** a model tester of 0.4.0: `automatic_takeover_from_old_snapshot`.
- **Showed as** a takeover that lacked 96 s of writes, when north lost the witness 80 s into a cut.
- **Cause.** The standby stayed armed from before the cut, and nothing compared its snapshot with the time until which north had written.
- **Fix.** `TakeoverLoss` limits that span to the RPO plus the period, and otherwise asks for no revocation and reports the span. The witness returns the peer's silence on request. An armed standby renews and logs its completeness four times within the limit, so idle groups and new primaries qualify.
- **Rejected.** The replicas' measured silence: it starts at zero after a restart of the whole standby. The time of the revocation alone: damping, or a witness that awaits a reset, delays it although nothing more is lost. It remains the fallback for a witness of 0.4.0, which fails a request with the new field, so that is sent at most every 10 s after a failure.
- **Tests.** `WitnessScenarioTest.leavesTheTakeoverToAnOperatorAfterALongCut` and `takesOverAnIdleGroupWithAShortRpo`.
- **Cost.** A region that is lost late in a cut needs an operator. Each armed group costs one exchange and one standby entry every 22 s at an RPO of 60 s and a period of 30 s. A new primary reads the logged time by its own wall clock.
