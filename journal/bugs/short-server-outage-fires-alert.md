# A server's outage of one minute fired `CustodyServersNotRunning`

- **Found by** a model-run tester, as a lead; reproduced with `promtool`.
- **Cause.** The window of 2 min that bridges a crashing server's short runs also prolongs an outage, to the rule's `for` of 3 min.
- **Fix.** The window is 1 min, and the docs give the resulting threshold.
- **Cost.** Crashes that are more than a minute apart no longer count as one outage.
- **Test.** A case in `alerts-test.yaml`, which `ReleaseArchiveIT` runs.
