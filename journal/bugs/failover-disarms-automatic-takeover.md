# A new primary's first report disarmed `auto_takeover` (R7)

- **Found by** an independent, model-run test of suspected faults of the core: up to 8 of 24 groups stayed standby after a region was lost node by node.
- **Cause.** A new primary reports `peer_unreachable` until its first answer, and the standby disarmed on anything but `protected`.
- **Fix.** Only answers arm or disarm, except that a pause counts from a query too. An answer of `peer_unreachable` leaves the standby armed if its age is within
  the RPO, so the first report after a long cut still disarms.
- **Test.** `PartialLinkFaultTest.takesOverFromARegionThatIsLostNodeByNode`.
