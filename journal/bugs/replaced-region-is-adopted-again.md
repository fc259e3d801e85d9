# `region pair --replace` adopted a region that 0.2.0 had replaced

- **Found by** a model-run review of the fix for a recovered pairing, of which it is a regression. Reproduced on real processes.
- **Symptom.** Release 0.2.0 replaced south. After the upgrade the old south returned while its replacement was down. With the old client configuration,
  `--replace` adopted the outdated region, and barred the replacement, with whatever only it held, for good.
- **Cause.** `--replace` took any region that was paired with the survivor for one whose adoption a region recovery had undone. Only the survivor's list of
  replaced peers told them apart, and 0.2.0 wrote none.
- **Fix.** The survivor's list crosses the link with its node directory, so the replacement stores its predecessors. The CLI adopts a paired region only if the
  survivor's present peer is one of them. A dry run checks that too.
- **Rejected.** Requiring a region recovery of the survivor admits the old region after any recovery. Comparing the regions' creation times depends on clocks.
- **Cost.** A replacement by 0.2.0 that a region recovery has undone cannot be repeated with the same nodes' data, as in 0.2.0. An API client that sends `replace` must
  check `predecessor_ids` itself.
- **Tests.** `RegionIdentityTest.adoptsNoPairedRegionThatHasNotReplacedPresentPeer`, `RegionRoutesTest.keepsPredecessorsOnlyWhilePeerIsUnchanged` and
  `RegionLossIT.adoptsEmptyReplacementRegion`.
