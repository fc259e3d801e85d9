# A takeover or drill by selector skips a newly labelled group

Found by a model tester of 0.4.0, with `takeover_selector_omits_group`.

**Symptom.** A group was labelled while its mirror was paused. `takeover --selector` and `drill start --selector` left it out, and exited with 0.

**Cause.** The standby matched its own, older labels, and nothing compared the regions.

**Fix.** `SelectionCheck` lists both regions' groups for every job with a selector, and for `--all` in a takeover or a drill. `JobCommand.runAndReport`, which every job passes, names each group that matches in one region and lacks a row, and exits with 4.

`drill stop` names a drill whose group matches, but whose own labels, copied at its start, do not.

**Test.** `UnmirroredLabelTest`.

**Cost.** A takeover never waits for the listing before its job, and at most 5 s after it. If the other region is lost or slower, the command can only warn, and exits with the job's result.
