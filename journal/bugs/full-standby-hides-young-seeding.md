# The seeding total omitted a newly restored group behind a full standby

- **Found by** an independent, model-run tester of the fix in [seeding-estimate-omits-full-standby.md](seeding-estimate-omits-full-standby.md).
- **Symptom.** For one RPO after `backup restore --as-group`, `status` printed no seeding line.
- **Cause.** That fix recognized a seeding group by its null age, but a restored group has an age.
- **Fix.** A group whose fork is the initial snapshot counts too.
- **Test.** `RegionRoutesTest.countsNewlyRestoredGroupWithAFullStandbyAsSeeding`.
