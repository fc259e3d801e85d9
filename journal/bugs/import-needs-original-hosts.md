# An export could not be imported once a node in its `hosts` was gone

**Open.**

- **Found by** a model tester, with the script `import_needs_original_hosts`, in 2 of 2 runs.
- **Trigger.** Export a backup of a group whose server has `hosts: {north: north-4}`. Drain and remove north-4. Run `backup import` without `--start-servers`.
- **Effect.** Exit code 1 in either region: `hosts: region north has no node "north-4"`. No option overrides it, although the imported server has no driver, and the manual promises an import into any deployment. A group without `hosts` is imported.
- **Cause** (read). `BackupImporter.buildFinalSpec` keeps `hosts`, and `GroupFileApplier.checkHosts` refuses it. `GroupFileValidator.convertServer` would refuse other region names too. `start_after` has the same mistake.
- **Test.** `BackupImportTest.omitsHostThatRegionLacks` is expected to fail, and so is `omitsDependencyThatRegionLacks`.
