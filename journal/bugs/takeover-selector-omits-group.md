# A takeover or drill by selector skips a newly labelled group (open)

Found by a model tester of 0.4.0, with `takeover_selector_omits_group`. No fix has been attempted.

**Cause,** according to the tester. The standby matches its own, older labels, and the command does not compare the regions.

**Test.** `UnmirroredLabelTest`, expected to fail.
