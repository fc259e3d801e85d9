# `node drain` took the answering region's node of that name

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Both regions had a `node-4`. With south silent, north's was drained, with exit code 0.
- **Cause.** The lookup ignored the silent region.
- **Fix.** Without `--region`, `node drain` and `node remove` refuse while a region is silent.
- **Tests.** `RegionIdentityTest.drainsNoNodeWhoseNameSilentRegionMayShare`.
