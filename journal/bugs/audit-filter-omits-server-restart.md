# A group's audit trail omitted its servers' restarts

Found by a model tester of 0.4.0, in the console. The unfiltered row named neither the group nor the server, and a maintenance's row named no node.

**Cause.** A request's event has no group, and the console summarized only its body. These requests name their target in the path.

**Fix.** The filter also selects the requests whose path names the group, including those of earlier releases. The summary begins with such a path. A limited token sees the same events as before.

**Test.** `AuditRoutesTest.selectsTheRequestsWhosePathNamesTheGroup`, and `servers.test.js`.

**Cost.** `audit list --group` can return events whose `group` is null.
