# A restore in place brought back a host that the other region had removed

- **Found by** a model tester of the unreleased fixes, with `restore_revives_removed_standby_host`. Release 0.4.0 has it too.
- **Symptom.** The restore exited with 0, and the group was `protected`. A later takeover could not start the server.
- **Cause.** `RestoredHosts` knew only its own region's nodes.
- **Fix.** It uses the hosts in the standby's fresh report, which the restore reads anyway. Without one, a server keeps its present host there. The result names either case.
- **Cost.** A restore during a cut does not undo a change of the peer's host. A server that only the backup has then keeps the backup's host, unchecked.
- **Test.** `RestorePolicyTest.restoresOnlyAHostThatTheOtherRegionStillHas`.
