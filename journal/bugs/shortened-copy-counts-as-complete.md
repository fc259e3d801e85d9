# A copy counted as complete after an image had shortened its log

- **Found by** a model, from reading, and reproduced in a unit test.
- **Cause.** An incremental image ends at the primary's applied entry, and discards the receiver's log. A new primary may not have applied all that its predecessor acknowledged. The receiver stayed complete, so with a rolled-back primary a log comparison could have continued without those writes.
- **Fix.** A copy that loses entries to an image is incomplete until it has caught up.
- **Cost.** If a group has two members and both restart in that moment, it needs `group recover`.
- **Test.** `LocalCopyTest` failed before the fix.
