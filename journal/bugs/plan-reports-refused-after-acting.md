# `resync apply` reported groups as refused after standing them down

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** The request ID was in use in south only. North stood its rows down, and every row said `request_id_conflict`. By reading:
  `--timeout` during the takeovers left rows refused as `takeover_pending`, and a stray quotation mark passed in a plan with CR line ends.
  Both were confirmed by unit tests.
- **Cause.** The conflict was checked first only for plans with takeovers, and any error of the second region discarded the first one's job.
- **Fix.** Every plan with a given ID is checked in both regions first. Once a region has accepted a row, the command reports that job,
  names the other region's error, and is `incomplete`. After a timeout in the takeovers it submits no stand-down.
- **Tests.** `PlanCommandsTest.standsNothingDownIfRequestIdBelongsToAnotherPlanInSecondRegion`,
  `submitsNoStandDownAfterTimeoutDuringTakeovers`; `RoleJobCommandsTest.reportsRowsOfFirstRegionIfSecondRejectsRequest`;
  `PlanFileTest.refusesStrayQuoteWithCarriageReturnLineEnds`.
