# `job watch` calls a refused restore done

Found by a model tester of 0.4.0, with `watch_misses_silent_restore_part`.

**Symptom.** `job watch` reported the standby's empty part of a refused `group restore --at` as done.

**Cause.** Whether a request has a part in the other region was derived from its action alone, which does not tell a restore by time from one by ID.

**Fix.** `RequestJobs` also uses each part's `needs_peer_part`, for a silent region and for one that has deleted its job.

**Test.** `SilentRegionExitCodeTest.watchDoesNotReportEmptyPartOfRestoreAsDone`.

**Cost.** None.
