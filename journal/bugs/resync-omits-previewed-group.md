# A resync by selector skips a group of its preview

Found by a model tester of 0.4.0, with `resync_omits_previewed_group`.

**Symptom.** The preview showed two groups, one stood down, and the exit code was 0.

**Cause.** The preview matched the labels of either region, and the job those of the losing one.

**Fix.** `SelectionCheck` lists both regions' groups for every job with a selector, and for `--all` in a takeover or a drill. `JobCommand.runAndReport`, which every job passes, names each group that matches in one region and lacks a row, and exits with 4. The preview shows only what the job selects, and every confirmed group without a row is named.

**Rejected.** Adding the group to the job would stand down a side that the operator's labels there do not select, and would change the selection's digest, which a retry must repeat.

**Test.** `UnmirroredLabelTest.resyncDoesNotOmitPreviewedGroup`.

**Cost.** One listing of both regions before the job. `resync --selector` exits with 4 if the survivor's API does not answer.
