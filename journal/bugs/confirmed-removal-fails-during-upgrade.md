# A confirmed removal of disks failed while a node of 0.4.0 answered

- **Found by** a model tester of the unreleased fixes, with `interactive_removal_fails_during_upgrade`.
- **Symptom.** After the prompt, the command failed with "unknown key".
- **Cause.** It sent `confirmed_removals` at any feature level.
- **Fix.** It sends the key from level 2. At any level, it compares the dry run after the prompt with the one that it showed.
- **Cost.** Below level 2, a disk that is added between that dry run and the request is still removed, as in 0.4.0.
- **Test.** `GroupApplierTest`.
