# The copy of a backup had fewer `diverged_bytes` than its original

- **Found by** an independent, model-run test with damaged files, as a difference of one block. Another repeated it without any damage.
- **Symptom.** Both regions had created the group, so the fork was the initial snapshot. The survivor's copy counted and listed no zeroed range, and called its change
  list `exact`. Its content was right.
- **Cause.** The loser still had a layer for that snapshot, and a survivor without a peer branch had none. Changes against no layer omit zeroes, but the survivor took
  that for the same fork, and compared the copy itself. The damage was a wrong suspect: the one block was the loser's only trim that no later write covered.
- **Fix.** Such a copy has no fork. It waits for the original's comparison, and its change list is `whole_disks`.
- **Tests.** `TwinBackupCopyTest`.
