# The loss of the active region fired no critical alert

- **Found by** an independent, model-run test of the operator's tools, under Prometheus.
- **Cause.** The rules aggregated series of the lost region, which go stale with it, and no metric counted a standby without a source. `CustodyNodeDown` also
  restarted its period whenever a node changed between down and not ready.
- **Fix.** Two rules fall back on the last day's series. `custody_sourceless_standby_groups` feeds the new `CustodyStandbyWithoutSource`. `CustodyNodeDown` has one label set.
- **Cost.** A cut link now raises a critical alert in the standby, which cannot tell it from a lost region.
- **Test.** Two cases in `alerts-test.yaml`, which `ReleaseArchiveIT` runs.
- **Failed attempt.** A subquery with a step of one minute missed a region that had been scraped for only seconds.
