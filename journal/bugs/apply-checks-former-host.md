# An apply checked a moved server against the host that it had left

Found by a model tester of 0.4.0 (`apply_checks_former_host`). A driver that the present host lacked was accepted.

**Cause.** The API knows only the spec's hosts.

**Fix.** The primary also checks each moved server.

**Test.** `ServerHandoverTest.checksAChangedServerAgainstTheHostThatItHasMovedTo`.

**Cost.** None.
