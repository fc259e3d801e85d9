# `HalfClosedInputTest` no longer exhausted the group's memory

**How it showed.** One of three full runs failed: a half-closed client's read was answered, where its connection should have been closed.
On 2 cores, 10 of 60 repetitions failed.

**Cause.** The set-up's three write sizes filled the limits of the deleted `MemoryBudget`. They leave 10 MiB of `CreditPool`'s reserve free,
so the read never waited, and the test passed only if the server saw the half-close before the reply. Its other two cases tested less
than they claimed. The file itself had not changed, so a reading of the changed tests could not find this.

**Fix.** The set-up fills the reserve by halves. No assertion changed, and neither did the product.
