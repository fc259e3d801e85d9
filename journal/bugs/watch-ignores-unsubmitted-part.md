# `job watch` said `done` for a request that one region had never received (W6)

- **Found by** an independent, model-run test. South was down during `mirror pause --all`, and after its return the watch exited with 0. The console had the same rule.
- **Cause.** A part counted as missing only while its region was silent, or after that region had deleted it.
- **Fix.** A job states `needs_peer_part`: it has `target.all_copies`, or acts on a role and has not taken exactly the groups that its request names.
  Without the other job, the CLI reports it as `incomplete`, and the console as unconfirmed. Deciding by the action alone would have failed requests that need one region.
- **Tests.** `JobRoutesTest.statesWhetherRequestNeedsPartInPeer`, `RoleJobCommandsTest.reportsJobAsIncompleteUntilOtherRegionHasItsPart`, `model.test.js`.
