# A restore in place brings back a host that the other region has removed (open)

- **Found by** a model tester of the unreleased fixes, with `restore_revives_removed_standby_host`. Release 0.4.0 has it too.
- **Symptom.** The restore exited with 0, and the group was `protected`. A later takeover could not start the server.
- **Cause.** `RestoredHosts` knows only its own region's nodes.
- **Fix to try.** Use the hosts in the peer's report, or always keep the present entry for the other region. Nothing has been attempted.
- **Test.** `RestorePolicyTest.restoresNoHostThatTheOtherRegionHasRemoved`, expected to fail.
- **Cost** of leaving it: an apply before or after the takeover. No data is lost.
