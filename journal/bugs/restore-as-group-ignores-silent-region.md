# A restore as a group creates the name in both regions (open)

Found by a model tester of 0.4.0, with `restore_as_group_creates_twin`. No fix has been attempted.

**Cause,** according to the tester. Both the search for the request and the check of the name ignore a silent region.

**Test.** `RestoreConsistencyTest`, expected to fail.
