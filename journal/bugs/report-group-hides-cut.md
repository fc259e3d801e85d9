# A change to `enforce` held no write after an earlier cut

- **Found by** a model tester, with `report_group_hides_cut`. Release 0.4.0 has it too.
- **Symptom.** A `report` group was behind, and had had a cut of 8 s. After the change to `enforce` it showed `rpo_suspension: cut`, and acknowledged writes at a lag of 52 s with an RPO of 15 s.
- **Cause.** The reason is logged under every policy, and ended only once the group had caught up, which a `report` group need never do.
- **Fix.** Under `report` it ends with its cause.
- **Test.** `RpoSuspensionTest.changeToEnforceHoldsWritesOfAGroupThatIsBehindAfterTheCause`.
- **Cost.** A group that changes to `enforce` during its catch-up after a cut is held at once, as the manual says.
