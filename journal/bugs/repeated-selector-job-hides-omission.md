# A repeated job by selector no longer names its omitted group

A model developer found it by reading. A job omitted a group whose label had not been mirrored, and exited with 4. Repeated with its request ID after the label had arrived, it joined that job and exited with 0.

**Cause.** `SelectionCheck` named only the groups that match in exactly one region.

**Fix.** With an explicit request ID, it also names a group that matches in both, has the job's role and has no row.

**Test.** `UnmirroredLabelTest.repeatNamesOmittedGroupAfterLabelIsMirrored`, seen to fail.

**Cost.** A repeat also exits with 4 for a group that was created or labelled, or got its role, after the first attempt. Nothing records the labels of that time, so the cases cannot be told apart.
