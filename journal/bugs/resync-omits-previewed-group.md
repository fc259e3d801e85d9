# A resync by selector skips a group of its preview (open)

Found by a model tester of 0.4.0, with `resync_omits_previewed_group`. No fix has been attempted.

**Cause,** according to the tester. The preview uses both regions' labels and the job one region's, and their results are not compared.

**Test.** `UnmirroredLabelTest`, expected to fail.
