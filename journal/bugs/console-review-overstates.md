# The review stated more than it knew

- **Found by** an independent, model-run test of the console in a real browser (C6): after a cut it still said "Both regions would accept the plan", and at 4 Mb/s it gave "< 1 s" for a transfer of 71 s.
- **Cause.** Only a change of custody outdated the check. The "Transfer time" was the size divided by the configured ceiling.
- **Fix.** The check's result has its time, and is withdrawn while either side reports its peer as unreachable.
  The figure is now "Time if sent at RATE", and the text says that the transfer time is unknown. Nothing measures an idle link.
- **Test.** `review.test.js`, "withdraws the result of the check during a cut, and states the rate of its time".
