# A bad sector in an exited server's record keeps the node from starting

- **Found by** a model tester, with `bad_sector_in_server_record_blocks_start`.
- **Symptom.** Every start ended with `Input/output error`, without a file's name.
- **Cause.** `ProcessRecordStore` ignored a torn record, but not an unreadable one.
- **Fix.** It ignores that too, unless a live process holds the file as its record. The start then fails with the file's name and the process's ID, because the node could not adopt that server and would start a second one.
- **Cost.** A server that has closed its record's descriptor is not found. Its successor's instance number fences it.
- **Tests.** `ProcessDriverTest.ignoresUnreadableRecordOfExitedServer` and `refusesToOpenWithUnreadableRecordOfRunningServer`.
