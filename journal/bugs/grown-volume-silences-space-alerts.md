# Growing a volume delayed or silenced the space alerts

- **Found by** an independent, model-run tester of the operator's tools.
- **Symptom.** A volume grown from 2 to 4 GiB under a running node had 17% free and reported 33%, so `CustodySpaceLow` did not fire.
- **Cause.** The node read its capacity only at its start, for the metric and for placement.
- **Fix.** The metric reads it at each scrape. The registration is published again when it has changed by 0.5%.
- **Limit.** The reserve file and the checkpoint size keep their values until a restart.
- **Test.** `MaintenanceTest.publishesCapacityOfGrownVolume`. The metric was checked only by the tester's script, because resizing a file system needs root.
