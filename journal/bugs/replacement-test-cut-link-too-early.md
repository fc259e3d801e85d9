# `RegionLossIT` cut the link before the message that it awaited

**How it showed.** In one of two full runs, a replacement region did not learn its predecessor within 3 minutes.

**Cause.** Only the peer directory supplies that ID, and each node sends it every 2 s. The test cut the link to read the standby, and waited afterwards.
The logs show the pairing at 55.8 s, and the takeover that follows the cut at 57.8 s.

**Fix.** The same assertion now precedes the first takeover. It was first put just before the cut, but a model's independent reading showed that
its wait there could hide a premature `mirrored`. The product did not change.
