# The capacity report counted a lost node's rebuild as growth

- **Found by** a model developer, as the remainder of [an earlier fix](capacity-counts-lost-node.md).
- **Symptom.** Until `node remove`, the growth was too high and the days left too few.
- **Cause.** The sum repeated the lost node's last figure, and the other nodes' figures rose by the same replicas.
- **Fix.** No sample is added while a storage node is down, so the growth is that of the time before.
- **Rejected.** Counting that time as no growth would overstate the days left.
- **Cost.** The growth is unknown once a node has been down for 7 days without being removed.
- **Test.** `CapacityRoutesTest.doesNotCountTheRebuildOfALostNodeAsGrowth`. `extrapolatesTheLastWeekAndOmitsTheSpaceOfANodeThatIsDown` now expects a period that ends at the outage.
