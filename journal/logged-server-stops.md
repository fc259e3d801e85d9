# Stops and kills of servers are in the group's log

Four fixes had each added one place that remembers a kill or a stop: a set on the host, a set in each session, a list in the
log that a restart of any server cleared, and a copy of that list in a new primary's memory. Three wrong answers remained.

- An aborted command's result omitted a kill that followed it, or that preceded two changes of primary.
- A host that restarted between a kill and its report lost the kill.
- A host that restarted during a stop which it had not recorded adopted the hung server as running, for ever.

Now the log comes first. The primary commits a stop before it sends the directive. A host whose stop grace has ended asks for
the kill, and the primary commits that too. Each directive carries the host's committed stops, so a restarted host needs no
memory. `ServerStops` keeps the requests that waited for each stop, and results are read from it.

| Option | Verdict |
|---|---|
| Log a kill after the host reports it | Leaves the second case. It would need a third answer, "may have been killed" |
| Log a kill before it happens | Chosen. A host that is cut off kills late, while its server cannot write anyway. A server that exits during that commit is named as killed, which errs toward caution |
| An aborted command waits for its stops, and then names the kills | Exact, but a cancellation would take up to `stop_grace`, and the servers would restart just before a retry stops them again |
| An aborted command names the servers that are still stopping | Chosen. The audit trail then has the kill under the request's ID |

A stop costs one more commit for each boot order, and one for each batch of kills. A committed stop is final, so a host that
never received it restarts that server when it returns. The result names that server too.

The process record still says whether SIGTERM was sent, because many programs exit without flushing at a second one.

## Tests that changed

- Two cases of `ServerStopTest` expected a result that names only `app`. Both wait 30 s for a new primary, during which the host
  kills `db` too, so they required the omission that this change removes. They now compare the result with the servers that the host
  really killed.
- The expected failure in `ProcessDriverTest` asked the driver to remember a stop without its record, which it cannot. It is replaced by
  `ServerStopTest.replacesAHungServerWhoseHostRestartsAfterItsStopWasAborted`. The simulated drivers now remember no stop at all.
