# A resync that a cut has stopped raises no alert (open)

Found by a model tester of 0.4.0, with `stalled_resync_fires_no_alert`. No fix has been attempted.

**Cause,** according to the tester. The alert selects the protection `resyncing`, and a stalled group reports its stall's cause instead.

**Test.** None, because the rule needs promtool.
