# Commands took silence for an empty answer

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** `resync plan --split` left out 6 of 20 split groups with exit code 0. `job watch` said `done` for a job whose only rows were
  in a silent region. A misspelt name beside `--selector` was ignored. A timeout gave 4 in place of the 3 of a refusal. By reading: names
  with a selector exited with 0 for a silent region.
- **Cause.** Each command decided by itself whether a failure counted, and an exception replaced the exit code that had been computed.
- **Fix.** `ClusterCommand` combines every recorded problem with what the command returns or throws. A silent region counts unless the
  command opts out. A group that is silent in either region is selected, and a wait drops it once it is known not to match. A job of an
  action for both regions is `incomplete` while one is silent.
- **Cost.** Scripts that got 0 in these cases get 4.
- **Tests.** `RoleJobCommandsTest`; `GroupCommandsTest.selectsGroupWhoseFlagMayBeInSilentPrimary`;
  `JobCommandsTest.exitsWithResultOfJobWhateverGroupIsNow`.
