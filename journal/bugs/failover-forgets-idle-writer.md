# A failover did not inherit a writer that had only read since it reconnected

- **Found by** a model tester, with `failback_forgets_idle_writer` and `clear_drops_inherited_fence`.
- **Symptom.** The client followed its address, and overwrote its successor's block.
- **Cause.** A report listed a writer only while the connection that had written had an entry. A clear removes that of a closed connection, and an inherited writer has none.
- **Fix.** An entry of the writer's host for a disk of that server suffices, unless the writer has `@EPOCH`. A standby keeps the writers that it had inherited, because the peer would otherwise drop them just after the failback.
- **Failed attempt.** The first fix needed an entry of the same disk, which an idle disk lacks (`failback_forgets_idle_disk`). It also let a reader's entry pass on a writer with `@EPOCH`, which fenced its host (`reader_inherits_epoch_writers_fence`). A second model tester found both. `InheritedFencesTest` has their tests, which failed before.
- **Cost.** Any client of that host and server keeps the writer in the reports until its entry ends.
- **Open regression.** After a failback, the standby's entry keeps a writer that has since sent `DISC` without a write, so it cannot return (`failback_fences_migrated_guest`). The old bug lost data, so the fix stays. `InheritedFencesTest.writerThatHasSentDisconnectAfterAFailbackCanReturn` is expected to fail.
- **Tests.** `StaleClientsTest.writerThatOnlyReadSinceAFailoverIsFencedByASuccessorAfterTheFailback` and `replacedWriterStaysFencedAfterAFailoverAlthoughAnEarlierClearRemovedItsFirstEntry`, seen to fail without the fix. `writerThatOnlyReadSinceAFailoverFollowsTheFailback` guards plain use.
