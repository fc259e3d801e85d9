# The dry run of `backup copy` ignored the receiver's space and limits (W13)

- **Found by** the model that fixed that dry run for lost blocks, and reproduced in the simulator. The dry run was `done`, and the copy `failed` or `limit_exceeded`.
- **Cause.** The receiver judged its space and limits only when it got the offer.
- **Fix.** While a dry run waits, the sender's reports ask for the receiver's free space and the largest spec that it would accept. The sender compares the backup with both.
  Sending them in every report would encode the group's state for each delta.
- **Open.** A copy that nearly fits can still fail after a dry run that is `done`. It ends at any moment without available space, and in the simulator 32 MiB failed with 48 MiB free and
  passed with 56 MiB. A margin that large would refuse copies that fit. Each backup is also judged alone, because a job's groups share volumes but no state. A copy that has begun is predicted to fit.
- **Test.** `CopyDryRunTest`. Its `predictsResultOfCopyThatNearlyFits` and `predictsThatTwoBackupsDoNotFitTogether` are expected to fail.
