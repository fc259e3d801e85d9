# A restore with `--region` failed if the other region rejected the token

- **Found by** a model tester of the unreleased fixes, with `restore_needs_lost_regions_token`. It was a regression from the check for an unseen takeover.
- **Symptom.** The lost region's addresses answered again, from an empty installation. The runbook's restore exited with 1.
- **Cause.** The check tolerated only a peer that was silent.
- **Fix.** Any error of that query counts as no report of a takeover.
- **Test.** `BackupChangeCommandsTest.restoresChosenSideAlthoughPeerRejectsTheToken`.
- **Cost.** With a wrong token for the peer, `--region` can pass a takeover, as it can while the peer is silent.
