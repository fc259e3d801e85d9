# An import was refused without its `start_after` group

- **Found by** a model tester of 0.4.0, with `import_needs_original_dependency`.
- **Cause.** The export's spec was validated like a group file.
- **Fix.** `ImportedSpec` omits a dependency that the region lacks, that the token cannot see, or that is the new name itself, and warns.
- **Test.** `BackupImportTest.omitsDependencyThatRegionLacks`, which was expected to fail before.
- **Cost.** Import dependencies first, or add `start_after` again.
