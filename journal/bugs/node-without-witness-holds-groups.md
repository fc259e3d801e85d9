# One node that lost the witness during a cut held its groups

- **Found by** reading: the manual admitted it. The simulator reproduced it.
- **Symptom.** The `hold` groups that it led acknowledged no write for the whole cut. In the standby region, such a node never took its groups over from a lost peer.
- **Cause.** Each node has its own lease, and nothing moved a primary for lacking one.
- **Fix.** While no replica reaches the peer, a primary without a lease hands over to a follower that has renewed its own for 5 s. The role does not return to a preferred replica that has none.
- **Rejected.** Relaying a lease, which would add a third clock to the argument for `SINGLE_WRITER`. A handover changes no rule of safety.
- **Cost.** One more handover. A standby's new primary waits for its predecessor's leases, up to 12.5 s. A follower of 0.4.0 reports no lease, and is not chosen.
- **Tests.** `WitnessScenarioTest.primaryThatAloneLosesTheWitnessHandsOverDuringACut` and `standbyWhosePrimaryAloneLosesTheWitnessTakesOver`. `outageOfTheWitnessDuringACutMovesNoPrimary` guards plain use.
