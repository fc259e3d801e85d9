# An abandoned request undid later changes

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** A node was paused as `group apply` reached it. The CLI resent the request, and the operator changed the spec and deleted a
  group. The node resumed, reverted the spec and created the group again.
- **Cause.** Only jobs have request IDs. Apply, drain, removal, group recovery, pairing, cancel and priority were taken to be safe because
  they are idempotent.
- **Fix.** A counter in ZooKeeper counts the requests for a change. The CLI and the console send the count that they have just read, and the
  node increments it by compare-and-set before it acts. Only a client that still waits reads it again. A node can also pause after that, so
  the act is conditional too: on the count for ZooKeeper's records, and on the group's log index for a spec.
- **Second fix.** The first left three windows after the increment. A job's creation, retry, cancellation and priority, and a pairing, are now
  conditional on the count too. An apply that changes nothing logs `ConfirmSpec`, which fences an earlier apply. A request without the header is
  refused if its connection has been closed, which is how a paused node finds most abandoned ones.
- **Rejected.** An ID for each request does not stop one that was never resent. An expiry time depends on clocks. Counting a submission before
  selecting its groups, which can take 10 s, lets two of them supersede each other in turn for good. It is counted afterwards, and its repeat
  reuses the selection.
- **Cost.** One read and up to three ZooKeeper transactions for each change, and retries among concurrent ones. One log entry for each unchanged
  group of an apply. A client without the header must not half-close its connection, and is not protected behind a proxy that hides the close.
- **Tests.** `ChangeRequestsTest`; `OutdatedRequestTest.delayedSpec*`; `StoreClientTest`;
  `ZooKeeperJobStoreTest.delayed*` and `neitherCreatesNorRetries*`; `NodeFailoverTest.readsChangeCountAgainAfterConflict`.
