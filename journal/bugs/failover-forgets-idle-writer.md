# A failover did not inherit a writer that had only read since it reconnected

- **Found by** a model tester, with `failback_forgets_idle_writer` and `clear_drops_inherited_fence`.
- **Symptom.** The client followed its address, and overwrote its successor's block.
- **Cause.** A report listed a writer only while the connection that had written had an entry. A clear removes that of a closed connection, and an inherited writer has none.
- **Fix.** An entry of the writer's host for that disk suffices. A standby keeps the writers that it had inherited, because the peer would otherwise drop them just after the failback.
- **Cost.** Any client of that host and disk keeps the writer in the reports until its entry ends.
- **Tests.** `StaleClientsTest.writerThatOnlyReadSinceAFailoverIsFencedByASuccessorAfterTheFailback` and `replacedWriterStaysFencedAfterAFailoverAlthoughAnEarlierClearRemovedItsFirstEntry`, seen to fail without the fix. `writerThatOnlyReadSinceAFailoverFollowsTheFailback` guards plain use.
