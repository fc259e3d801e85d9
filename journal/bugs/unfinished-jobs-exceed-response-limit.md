# The list of unfinished jobs could exceed ZooKeeper's response limit

- **Found by** an independent, model-run reading of the journal.
- **Symptom.** In a unit test, the controller's listing of 9,000 unfinished jobs with IDs of 128 characters failed with a lost connection,
  so no job would run.
- **Cause.** The client refuses a response above 1 MiB. The server has no such limit.
- **Fix.** The client's limit is 64 MiB, or about 500,000 jobs.
- **Rejected.** Buckets need a migration and a watch for each. A limit on jobs could refuse a takeover.
- **Tests.** `StoreClientTest.listsUnfinishedJobsBeyondOneMebibyte`.
