# A read of a grown, restored disk got `EINVAL`

- **Found by** an independent, model-run tester of the clients.
- **Symptom.** A disk whose size was no multiple of 4 KiB grew while its group was being copied from a backup. Reads that began just after the former end failed.
- **Cause.** Gaps are whole blocks, so `CloneRequests` asked the backup for an offset beyond its end.
- **Fix.** Such a read is local. It costs nothing.
- **Test.** `GrownCloneTest`.
