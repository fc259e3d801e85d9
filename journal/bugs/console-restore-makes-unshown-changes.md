# The console's restore in place makes changes that it did not show

A model developer found it by reading. If the group gained a disk while the dialog was open, the restore removed that disk unannounced.

**Cause.** The dialog sent `confirmed_messages` only for a clear.

**Fix.** It sends the dry run's message for a restore in place too. Below feature level 2 it sends none for either, because a node of 0.4.0 rejects the field.

**Test.** "restores nothing in place if the group gains a disk under the dialog" in `backup.test.js`, seen to fail. The branch below level 2 has no test.

**Cost.** One more request before the submission. Below level 2 the bug remains.

The same reading suspected that the console's selections by label omit groups. That is refuted: the console filters by the labels of both regions, and submits names.
"selects a group by a label that only one region has" in `model.test.js` passes without a change.
