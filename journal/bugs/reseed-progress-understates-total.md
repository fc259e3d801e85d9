# A reseed's progress showed 100% from its first second

- **Found by** an independent, model-run test: a copy of 8 MiB printed `1.3 MiB of 1.3 MiB`.
- **Cause.** The total was what the survivor had not mirrored, which is 0 for a protected group. A reseed sends all its data.
- **Fix.** The query says that its job is a reseed, and the group then takes the size of a full copy from the survivor's report. That also covers a queued group.
- **Test.** `ReseedTest.countsAllDataInTotalBeforeAndDuringTheCopy`.
