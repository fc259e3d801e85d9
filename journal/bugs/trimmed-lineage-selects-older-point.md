# `--at` skipped a point after ten failovers

A model tester of 0.4.0 found it, with the script `trimmed_lineage_selects_older_point`. It restored an older point, and exited with 0.

**Cause.** The active region trimmed an epoch of which only its peer stored a point.

**Fix.** The selection also follows the lineages of the stored ancestors, and refuses if none covers the point.

**Cost.** An abandoned point behind eight epochs without points makes its time ambiguous.

**Tests.** `PointLineageTest.findsAPointOfATrimmedEpochOrRefuses`.
