# `--remove-disks` erased a disk that its prompt had not listed

Found by a model tester of 0.4.0 (`removal_erases_unconfirmed_disk`). Another apply added a disk while the prompt waited.

**Cause.** The request said only `remove_disks=true`.

**Fix.** It carries `confirmed_removals`. The API compares them with the spec that it has read, and the primary already refuses a spec that has changed since that read.

**Test.** `GroupRoutesTest.removesOnlyConfirmedDisks`.

**Cost.** A node of 0.4.0 refuses the new field, so a removal with a prompt needs upgraded nodes.

A second dry run in the CLI would have left the window of the stop, in which the request is repeated for up to a stop grace.
