# An export could not be imported once a node in its `hosts` was gone

- **Found by** a model tester, with `import_needs_original_hosts`.
- **Cause.** The export's spec was validated like a group file, which may name only existing nodes and regions.
- **Fix.** `ImportedSpec` omits each entry whose region or node the deployment lacks, and warns. A silent peer's entry stays. The incomplete spec has no `hosts`, and a repetition knows its group by the label, so nodes may change in between.
- **Test.** `BackupImportTest.omitsHostThatRegionLacks`, which was expected to fail before.
- **Cost.** Such a server runs on its group's home node.
