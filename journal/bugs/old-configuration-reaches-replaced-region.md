# An old client configuration handed a group to a replaced region

- **Found by** an independent, model-run test of suspected faults of the core.
- **Symptom.** The old south returned after its replacement. `release` and an unforced `takeover` exited with 0, and it served stale disks.
- **Cause.** Clients compared only the region's name.
- **Fix.** `GET /v1/region` has the peer's ID. The CLI and the console compare both regions whenever they select a node, and a change first
  asks both. An unpaired region passes, because it holds no group and a replacement begins that way.
- **Cost.** A change, a takeover included, waits up to 2 s for a region that drops packets. If the survivor does not answer in that time,
  the old region cannot be told from the real one.
- **Tests.** `RegionIdentityTest.refusesReplacedRegion`; `region-client.test.js`.
