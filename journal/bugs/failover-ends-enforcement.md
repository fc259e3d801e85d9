# A planned failover ended the 60 s bound

- **Found by** an independent, model-run reading of the fix for a restore in place, and confirmed on real processes: 73 s of lag with the link up.
- **Cause.** The new active side started without enforcement, and the takeover suspended `strict`. Servers that outran the link before the first delta were never held.
- **Fix.** A takeover from the final snapshot of a peer that answers starts in enforcement, and leaves `strict` in effect. A flag in `TakeOver` says so, so that older entries replay as before.
- **Cost.** After a failover, writes can be paced or held before the group first reports `protected`.
- **Test.** `StrictPolicyTest.holdsWritesAfterAHandoverBeforeItsFirstDelta`.
