# The period of an automatic takeover did not always double (S11)

- **Found by** reading the code, and by an independent, model-run test of clock steps.
- **Showed** in the simulator. After south's automatic takeover and north's resync, north took over after the plain period. After a forward step of the wall clock, so did south.
- **Cause.** The count came from the region's own history, by wall-clock times.
- **Fix.** `TakeoverDamping` stores for how much longer each automatic takeover counts. A flagged primary adds its own and its peer's, and counts them down on its monotonic clock.
- **Cost.** One log entry every 10 minutes for a day. The day can last longer, never shorter. A takeover under an earlier release counts only if the group is still flagged at the upgrade.
  The peer's was missed if an operator raised the peer's epoch again before the link healed: see `later-epoch-hides-automatic-takeover.md`.
- **Tests.** `AutomaticTakeoverTest`: `doublesThePeriodAcrossAForwardClockStep`, `doublesThePeriodAfterATakeoverOfThePeer`, `endsTheDoublingAfterADay`.
