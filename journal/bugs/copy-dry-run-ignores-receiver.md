# The dry run of `backup copy` ignored the receiver's space and limits (W13)

- **Found by** the model that fixed that dry run for lost blocks, and reproduced in the simulator. The dry run was `done`, and the copy `failed` or `limit_exceeded`.
- **Cause.** The receiver judged its space and limits only when it got the offer.
- **Fix.** While a dry run waits, the sender's reports ask for the receiver's free space and the largest spec that it would accept. The sender compares the backup with both.
  Sending them in every report would encode the group's state for each delta.
- **Limit.** Each backup is judged alone, so several that fit one by one may not fit together. Beyond 20,000 ranges its size is an upper bound, and a copy that has begun is predicted to fit.
- **Test.** `CopyDryRunTest`.
