# The dry run of `backup copy` ignored the receiver's space and limits (W13)

- **Found by** the model that fixed that dry run for lost blocks, and reproduced in the simulator. The dry run was `done`, and the copy `failed` or `limit_exceeded`.
- **Cause.** The receiver judged its space and limits only when it got the offer.
- **Fix.** While a dry run waits, the sender's reports ask for the receiver's free space and the largest spec that it would accept. The sender compares the backup with both.
  Sending them in every report would encode the group's state for each delta.
- **Near a fit** the dry run was still `done` before a copy that failed. It counted only the data, and each backup alone, and the copy ended at any moment without
  available space, although a checkpoint returns some. Now the dry run adds a resync's margin, the API adds up a job's rows for each receiving node, and a copy waits 5 s for space.
  On real nodes, 200 MiB failed with 202 and 210 MiB available after a dry run that was `done`. Now the dry run is `done` from 227 MiB on, and all 4 such copies completed.
- **Wrong guess.** The simulator needed 1.5 times the data, which made any margin seem too large. That comes from its chunks of two blocks, and not from the design.
- **Rejected.** Refusing the real copy by the dry run's rule. Above 20,000 ranges the size is an upper bound, so it could refuse a restore's copy that fits.
- **Cost.** Within the margin the dry run fails, saying "may have no space", although the copy can succeed, as it did with 210 MiB. The console then does not submit it; the CLI does.
  A copy that does not fit fails later:
  after 43 s in place of 19 s, in one run each on a loaded machine. A copy that has begun is still predicted to fit.
- **Tests.** `CopyDryRunTest`, `JobRoutesTest.dryRunAddsUpSpaceThatGroupsNeedOnOneNode`.
