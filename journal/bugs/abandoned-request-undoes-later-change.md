# An abandoned request undid later changes

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** A node was paused as `group apply` reached it. The CLI resent the request, and the operator changed the spec and deleted a
  group. The node resumed, reverted the spec and created the group again.
- **Cause.** Only jobs have request IDs. Apply, drain, removal, group recovery, pairing, cancel and priority were taken to be safe because
  they are idempotent.
- **Fix.** A counter in ZooKeeper counts the requests for a change. The CLI and the console send the count that they have just read, and the
  node increments it by compare-and-set before it acts. Only a client that still waits reads it again. A node can also pause after that, so
  the act is conditional too: on the count for ZooKeeper's records, on the group's log index for a spec, and on the attempt or the
  priorities for a job.
- **Rejected.** An ID for each request does not stop one that was never resent. An expiry time depends on clocks. A job whose creation is
  conditional on the count could starve, because selecting its groups can take 10 s.
- **Cost.** One read and up to two ZooKeeper transactions for each change, and retries among concurrent ones. An API client must send the
  header to be protected. Not covered: a job whose node pauses between the increment and storing it, and whose client never resends;
  likewise an apply that only an apply without effect follows, and a pairing.
- **Tests.** `ChangeRequestsTest`; `OutdatedRequestTest.delayedSpec*`; `StoreClientTest`;
  `ZooKeeperJobStoreTest.delayed*`; `NodeFailoverTest.readsChangeCountAgainAfterConflict`.
