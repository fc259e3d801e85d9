# A replaced region's epochs were issued again

- **Found by** an independent, model-run test of the operator's tools: a guest of the lost region reconnected to `g/d0@2` in the replacement and overwrote newer data.
- **Cause.** The next epoch followed from the last peer record, which the replacement's record of epoch 0 overwrote.
- **Fix.** A region that sees its peer lose state logs an epoch floor, 1,000 above every epoch that it knew, and sends it in its record. Both regions issue epochs above it.
  The margin covers takeovers that the lost region made after its last report.
- **Cost.** Epochs jump by about 1,000 after a replacement or a restore from old media.
- **Test.** `LostPeerTest.neitherRegionIssuesAnEpochOfTheLostPeerAgain`.
