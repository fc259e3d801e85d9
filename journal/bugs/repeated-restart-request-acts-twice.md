# A repeated restart moves the server back

Found by a model tester of 0.4.0, with `repeated_restart_request_acts_twice`. `server restart` was repeated with its request ID after a later move, and stopped the server again.

**Cause** and **fix** are those of [the repeated completion](repeated-complete-ends-next-handover.md). The repeat is refused.

**Test.** `RepeatedRequestsTest`, `RepeatedServerRequestTest.repeatedRestartDoesNotUndoLaterMove`.

**Cost.** None beyond that fix's.
