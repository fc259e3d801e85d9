# A restart did not report the server that it killed

Found by a model tester of 0.4.0 (`restart_hides_killed_server`). The disk lacked the flush, and the command said nothing.

**Cause.** The stop was logged without a request ID.

**Fix.** It has the ID, and the server's status has `killed_by_restart`, which a drain prints too.

**Test.** `ServerHandoverTest.restartReportsWhetherItKilledTheServer`.

**Cost.** None.
