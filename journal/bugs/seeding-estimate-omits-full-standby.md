# The seeding estimate omitted groups with a full standby

- **Found by** a model-run reading of the code.
- **Symptom.** When the standby filled up, the data left to seed in `custody status` shrank or disappeared.
- **Cause.** The estimate selected groups by their protection, and `standby_full` replaces `seeding` and `catching_up`.
- **Fix.** It also counts `standby_full` groups outside a split whose age is unknown or above their RPO.
- **Test.** `RegionRoutesTest.countsUnprotectedGroupsWithAFullStandbyAsSeeding`.
