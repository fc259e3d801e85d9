# An audit event had a request ID that no job has

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After `restore --as-group` under a deleted group's own name, the creation's event had the request ID `ID/clone`, so a search for the job's events missed it.
  A failover's takeover could have `ID/EPOCH` likewise.
- **Cause.** A group derives such an ID if the request's own is taken in its request table. The trail removed only the suffixes of a job's rows.
- **Fix.** It removes these too. `group history` still shows the derived ID, which tells the two entries apart.
- **Test.** `BackupLifecycleTest.auditsRestoreUnderOwnNameWithRequestIdOfItsJob`.
