# A pause of the region turned a breach into unknown time

Found by a model tester of 0.4.0, with `rpo_breach_unknown_after_region_pause`: all nodes got SIGSTOP for 35 s while a write was unmirrored.

**Cause.** `RpoRecorder` dated a breach back only in a primary's first sample, and only to a mark. A pause dropped the mark, and an unknown verdict had none, so a restart after a long cut lost the breach too.

**Fix.** Every breach by age begins when the age passed the RPO, but not before the last sample or logged period. A breach that preceded a pause lasts through it. The time that a clock skips stays unrecorded.

**Test.** `ReportedTimesTest`: `pauseWithUnmirroredWritesIsBreach` and `outageAfterUnknownVerdictIsBreachFromTheRpoOn`. Only the former was seen to fail without the fix.

**Cost.** None.
