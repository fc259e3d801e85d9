# An import that a stand-down had undone could not be completed

- **Found by** a model tester of the unreleased fixes, with `undone_import_cannot_be_repeated`.
- **Symptom.** The repeat wrote all data, and its last apply was refused with `request_id_conflict`. A new ID got `group_exists`.
- **Cause.** That apply had a record from the first run, and changes of custody had followed.
- **Fix.** `expected_epochs` is part of what identifies an apply. The import has checked its label at that epoch, so it undoes no later change.
- **Cost.** None. Below feature level 2 the import sends no epoch, and the refusal remains.
- **Test.** `RepeatedRequestsTest.applyAtAnotherEpochIsAnotherRequest`.
