# A delayed apply undoes a later one (open)

Found by a model tester of 0.4.0, with `abandoned_apply_reverts_later_apply`. No fix has been attempted.

**Cause,** according to the tester. The request waits at a paused node. With no `X-Change-Count`, nothing but the end of its connection marks it as outdated.

**Test.** `DelayedApplyTest`, expected to fail.
