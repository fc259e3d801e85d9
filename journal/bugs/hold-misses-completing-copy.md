# A hold missed a second copy that completed between the two regions' jobs

- **Found by** a model's reading of the code, after the fix of holds for copies in flight.
- **Cause.** The receiver's job had no row for the copy, and the sender had seen it complete before its own job. Only a waiting CLI ran a second job.
- **Fix.** A hold or unhold with `target.all_copies` is logged as such, and every report to the peer lists it. A copy follows it until a request holds
  or unholds that copy itself, so a delayed unhold never removes a later hold. The job waits for one answer of a reachable peer. The CLI's second job is gone.
- **Cost.** One more round trip for each hold, and the reports name each such backup. An API client must set the flag: without it, a region cannot
  tell the request from one for its own copy.
- **Tests.** `BackupCopiesTest.appliesHoldOfAllCopiesToConfirmedCopy` and `appliesHoldOfOneCopyToNoOther`, `BackupChangeCommandsTest.holdsAllCopiesUnlessRegionIsChosen`.
