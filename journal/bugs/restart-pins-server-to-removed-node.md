# A restarted server stayed down after its node was removed

Found by a model tester of 0.4.0 (`restart_pins_server_to_removed_node`). It was `failed` with "the region has no such node".

**Cause.** Every restart and migration stores its host, and nothing dropped that.

**Fix.** The primary ignores a stored host that the region no longer has. The log entry keeps its effect, because old logs are replayed.

**Test.** `ServerHandoverTest.movedServerReturnsToTheHostInItsSpecOnceItsNodeIsRemoved`.

**Cost.** None.
