# A second split was not mirrored while the first one's second copy ran

Found by an independent, model-run test of suspected faults of the core. Nothing of the new split crossed the link, and `keep-branch` returned the first split's data without saying so.

**Cause.** A group had one branch, which stayed open until the copy replaced it.

**Fix.** A new split retires that branch to a list of former branches, and opens its own. A former branch is dropped when its copy is complete, and becomes a
backup if its source loses the data. `keep-branch` takes the present split first, and says when it keeps an earlier one. Discarding the old branch was
rejected: until the copy is complete, it is the only part of the loser's writes outside their region.

**Cost.** A copy that cannot begin at once then no longer starts from its branch, and sends more. Retiring the branch of every copy that had not begun doubled
the blocks sent in `PeerBranchTest`.

**Test.** `SecondSplitTest`.
