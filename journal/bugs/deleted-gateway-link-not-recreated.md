# A libvirt guest's disk hung after its gateway link was deleted

Found by a model tester of 0.4.0 (`cleaned_link_hangs_libvirt_guest`). The guest could not reconnect after a node restart.

**Cause.** The link was created only at the start.

**Fix.** Adoption creates it again.

**Test.** `ProcessDriverTest.recreatesTheGatewayLinkOfAnAdoptedMachine`.

**Cost.** None.
