# Fault tests avoided the default and excused retries (T2, T5)

- **Found by** a review of the tests' history.
- **How it showed.** No test failed. The resync fault tests set `split_mirroring: false`, so no fault met the default. `FlappingLinkIT` excused a
  repeated write that had been sent only once, and the planted bug "Send an image to a required member" failed no test.
- **Cause.** With the default, a split's data crosses before the resync starts, and these tests need a resync that still has data to send.
- **Fix.** They run in both modes, and a slow link keeps data unsent with the default. `WriteHistory` excuses only a write that was sent twice.
  `RequiredMemberTest` catches the planted bug.
- **Left as it is.** `bench storm` still repeats a `peer_unreachable` refusal, with a warning. A 600-group storm printed none.
- **Cost.** The tests on real processes take longer.
