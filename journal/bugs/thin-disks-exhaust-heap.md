# A few writes to large thin disks halted all six nodes

Found by a model tester of 0.4.0 (`thin_disks_exhaust_heap`). 14 MiB, one block at the end of each TiB, exhausted heaps of 512 MiB, also at every restart.

**Cause.** The set of filled checksum pages was a dense bitmap up to the last page, which is 64 KiB for each TiB.

**Fix.** The set is a sorted list of indexes where that is smaller, also when it is read from an earlier manifest. A fold expands one partition at a time.

**Test.** `PageBitmapTest`.

**Cost.** At most 4 bytes for each 2 MiB range that has held data. That is not counted against a limit, so hundreds of GB of isolated blocks could still fill a small heap.

The manifest is local to its node, so the new field needs no feature level.
