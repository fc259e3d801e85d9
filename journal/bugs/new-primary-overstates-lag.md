# A new primary reported a held group's lag above the RPO

- **Found by** an independent, model-run test, as a lag of 20 s at an RPO of 10 s with one node in each region cut from the link. The bound itself had held
  (`PartialLinkFaultTest.keepsHoldingWritesWhenOneNodeInEachRegionLosesItsLink`).
- **Cause.** A new primary does not know when the last write was acknowledged, and took its own start.
- **Fix.** Every replica notes when it applied the entry from which writes are held at the present RPO. Earlier acknowledgements precede that time, and later ones kept the lag within the RPO.
  The larger of the two caps the figure until the new primary acknowledges a write itself.
- **Rejected.** A cap at the RPO alone understates the lag of writes from before the hold, as when `strict` is applied during a cut.
- **Limit.** A replica that started or was rebuilt during the hold knows only that time, and still overstates the lag.
- **Tests.** `PrimaryChangeTest`: `newPrimaryReportsTheLagOfAHeldGroupWithinTheRpo`, `newPrimaryReportsTheLagOfWritesFromBeforeTheHold`.
