# A repeated completion ends the next handover (open)

Found by a model tester of 0.4.0, with `repeated_complete_ends_next_handover`. No fix has been attempted.

**Cause,** according to the tester. A completion's request ID is stored nowhere.

**Test.** `RepeatedServerRequestTest`, expected to fail.
