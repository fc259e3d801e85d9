# A migration resumed a guest that an operator had paused

- **Found by** a model that read the code; reproduced with QEMU 7.2.
- **Symptom.** The transfer went on after a `stop` through `SERVER.qmp`, and either outcome ended in `cont`.
- **Cause.** The source's status was checked only before the transfer.
- **Fix.** The source checks it at each poll, and fails the migration. The status `paused` is an operator's, because the last phase sets `finish-migrate`, so such a source is not resumed.
- **Cost.** One more monitor command for each poll. A pause between the last poll and the last phase is still undone, because QEMU's status no longer shows it.
- **Test.** `QemuMigrationTest`.
