# A restart with a slow clock reset the age of unmirrored writes

- **Found by** an independent, model-run test of the core: a `strict` group reached 100 s of lag and reported 57.6 s, after its preferred primary had restarted 5 minutes behind.
- **Cause.** A replica that replays its log has only the logged wall-clock times, and took one in its future for now. The replicas that knew the age were not asked.
- **Fix.** Whenever the in-sync set gains a member, the primary logs the ages as durations (`RecordWriteAges`). Each replica keeps the higher age.
- **Rejected.** Logging them periodically: 4,000 groups would write entries throughout a cut.
- **Open.** When all replicas restart, none knows the downtime. The plan is to report null and hold writes until the next delta completes. That needs each replica to know
  which entries it applied late, and has not been tried. `WallClockTest.understatesNoAgeAfterTheRegionRestartsWithSlowerClocks` shows it.
- **Test.** `WallClockTest.measuresAgeAfterThePreferredPrimaryRestartsWithASlowerClock`.
