# A repeated restart moves a server back (open)

Found by a model tester of 0.4.0, with `repeated_restart_request_acts_twice`. No fix has been attempted.

**Cause,** according to the tester. Only the ID of a server's newest handover is remembered.

**Test.** `RepeatedServerRequestTest`, expected to fail.
