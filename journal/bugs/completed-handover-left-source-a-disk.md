# A completed handover left a disk to its source

- **Found by** a model tester of the unreleased fixes, with `handover_leaves_source_a_disk`.
- **Symptom.** The target's node restarted, and the target reconnected to one of two disks. Its write completed the handover, and the source then reconnected to the other disk and wrote.
- **Cause.** A completion claimed only the disks with an admitted connection, and an admission now ends with its connection.
- **Fix.** A completion claims the server's other disks for the attached target's number too. That includes a disk that was added after the declaration, which had the same gap. A handover that was declared below feature level 2 replays as before.
- **Rejected.** Using the guard's number. Without `--instance` that is the highest one admitted, which may be that of a tool that has left.
- **Cost.** None for a numbered target. An added disk without a higher number had [a later fix](added-disk-escaped-handover.md).
- **Tests.** `HandoverTargetsTest.completionFencesTheSourcesNumberOnADiskWithoutATarget`, and the two after it. Only the first was run without the fix.
