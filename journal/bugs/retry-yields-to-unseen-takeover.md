# A retried resync yields to a later takeover (open)

Found by a model tester of 0.4.0, with `retry_yields_to_unseen_takeover`. No fix has been attempted.

**Cause,** according to the tester. A submission during a cut stores no peer epoch, so the retry accepts any.

**Test.** `TakeoverDuringResyncTest`, expected to fail.
