# A repeated replacement advised the takeover of a healthy group

- **Found by** an independent, model-run tester of recoveries.
- **Symptom.** After a region recovery had restored an earlier pairing, `region pair --replace` reported missing writes, and advised a takeover, for a group that was active in the adopted region.
- **Cause.** The text assumed an empty replacement, and listed every standby group of the survivor.
- **Fix.** It omits the groups for which an already paired replacement holds custody, or does not answer.
- **Test.** `RegionIdentityTest.advisesTakeoverOnlyIfAdoptedRegionLacksCustodyToo`.
