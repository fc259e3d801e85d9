# After an upgrade, a group with one empty and one old replica never resumed

- **Found by** an independent, model-run review of 0.3.0.
- **Symptom.** The group stayed unavailable, and `group recover` reported `done`. Only wiping the old replica helped.
- **Cause.** A base from 0.2.0 is compared with another replica before it serves or is exported. The old replica could answer only
  after its rebuild, and the rebuild waited for the answer. The exception listed damaged and empty members, and missed this one.
- **Fix.** The export waits only while some member can still answer: one that is neither damaged, beyond the retained log nor kept.
  If there is none, a truncated primary would mean that every disk is faulty.
- **The wrong answer had its own cause.** `done` meant that the placement was stored. Predicting each stall from the reports had
  already failed once, so the command now observes the result: it says `done` when a primary reports that it can commit, and
  otherwise `running`, with exit code 4.
- **Rejected.** Letting the old replica answer from its old state. Its data in a range that the primary lacks may have been trimmed
  since, and a false mismatch would mark the only current copy as damaged.
- **Tests.** `UpgradeTest.resumesIfNoOtherMemberCanAnswerTheCheck`, whose five cases all failed before, and
  `MaintenanceTest.reportsRecoveryAsRunningWhileGroupAcceptsNoWrites`. `RepairTest` again moves the damaged primary, beside the
  follower that had replaced that case; both pass unchanged.
