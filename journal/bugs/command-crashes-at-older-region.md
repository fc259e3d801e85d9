# The CLI threw `NullPointerException` at a region of an older release

- **Found by** an independent, model-run test of maintenance and upgrade.
- **Symptom.** `status` and other commands ended with a stack trace while one region still ran 0.1.0.
- **Cause.** No version was checked, and absent fields were taken for non-null.
- **Fix.** `GET /v1/region` has the release. A node without it counts as not answering, with a message that names the releases and the next
  step, and is not retried.
- **Cost.** A region that is not upgraded yet needs its own release's command.
- **Tests.** `RegionIdentityTest.namesBothReleasesForOlderRegion`.
