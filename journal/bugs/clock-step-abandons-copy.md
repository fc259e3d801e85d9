# A forward step of the wall clock discarded a partly received copy

- **Found by** a model's reading of the code, after a clock step had expired a backup.
- **Cause.** During a cut, the receiver compared its wall clock with the logged time of the last chunk, and gave up after a day.
- **Fix.** It counts a day without contact on the primary's monotonic clock.
- **Cost.** A new primary starts that day again, so an abandoned copy can keep its space for longer.
- **Test.** `IdleCopyTest`.
