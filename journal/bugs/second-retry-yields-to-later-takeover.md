# A retried resync yielded to a later takeover once another attempt had seen it

- **Found by** a model tester of the unreleased fixes, with `second_retry_yields_to_later_takeover`. A regression of the last fix in [retry-yields-to-unseen-takeover](retry-yields-to-unseen-takeover.md).
- **Symptom.** Of two resyncs without `peer_epochs` that a cut had refused, the second retry stood down to a takeover that followed its submission.
- **Cause.** The primary compared the count of request records at which it had first seen the takeover with that at the attempt's dispatch, and took it for that at the submission.
- **Fix.** `StandDown` carries the submission's count. With a controller of 0.4.0 it is 0, which skips no check.
- **Cost.** One more field in that request.
- **Test.** `TakeoverDuringResyncTest.retriedResyncDoesNotYieldToLaterTakeoverThatAnotherRetryHasSeen`.
