# After an operator's takeover, losing only the witness holds the older side's writes

- **Status.** Open. Nothing is lost.
- **Found by** a model tester, in 2 of 2 runs. A run without the takeover passed.
- **Trigger.** Use a witness, and a group with `auto_takeover: 10m` and `on_isolation: hold` that is written in north. Run `takeover --region south --force` while the link is up. North is not revoked, and keeps writing. Then kill the witness.
- **Shows as** writes in north that stop after 9 s, with `write_restriction: isolated` and `peer.reachable: true`. They were still held 19 s later. The manual says that losing the witness stops nothing but automatic takeover.
- **Cause** (read). Besides the witness, only a standby grants a lease (`StandbyLease.isStandbyInContact`), so `WriteLease` has no source while the peer is active. A fix must tell an operator's takeover from an automatic one, or it breaks `SINGLE_WRITER`. [Replacing the witness during a split](witness-change-holds-split-group.md) is related.
- **Test.** `WitnessOutageTest.lossOfWitnessHoldsNoWriteAfterOperatorsTakeover`, expected to fail.
