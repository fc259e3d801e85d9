# An unmanaged client counted as managed because its disk had a driver

- **Found by** a model tester of 0.4.0, with `former_client_writes_readded_disk` and `restore_ignores_writer_of_waiting_server`.
- **Symptom.** A former client wrote onto a later disk of the same name, and a restore in place replaced the disks under a tool. Neither needed `--force`.
- **Cause.** Both checks asked the spec whether the disk's server had a driver.
- **Fix.** The restore looks only at the export name. The log records each disk to which an unmanaged client has attached with `@EPOCH`, and a removed disk's name needs `--force` if it has that record or an entry.
- **Cost.** One log entry at a disk's first such attach. A server that 0.1.0 started must be restarted before an unforced restore. A client that attached under 0.4.0 is recorded only at its next attach or write.
- **Tests.** `AttachedClientsTest.formerClientOfAManagedServersRemovedDiskBlocksItsName` and `refusesForAnUnmanagedClientOfAManagedServersDisk`.
