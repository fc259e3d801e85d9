# Read errors of a few seconds destroyed acknowledged blocks

Found by a model tester of 0.4.0, with `brief_read_error_destroys_blocks`. Reads of the log failed for 8 s on all three replicas, which packed zeroes and freed the intact log.

**Cause.** `BlockReader` turned a failed read into zeroes, and a rewrite could not tell those from a checksum mismatch. Archives did the same.

**Fix.** A rewrite leaves unread blocks in their files, behind a reference run (`UnreadBlocks`), and tries them after each checkpoint. An archive refers to an unread record. A rewrite whose index or base is unreadable is repeated with the same inputs. An import that cannot read its own files is abandoned, where it halted the node.

Rejected: failing the whole rewrite and planning again. Each new plan adds the later runs to the unreadable one, so one bad sector would keep the whole log.

Wrong guess: an image may carry an unread block as lost, because its source keeps the bytes. In 3 of 300 seeds of the new simulation the replicas rebuilt each other in turn during the errors, and no copy remained. Such an image now goes only to an empty replica (`RepairTest.imageWithUnreadBlockReplacesNoCopy`).

**Test.** `ReadErrorTest`, and `ReadErrorSimulation`, which fails reads on all replicas at once.

**Cost.** One unreadable block keeps its whole file, and a packed run is then not freed slice by slice. A base block that is unreadable on all replicas stops copy-outs, so its group's writes are compacted and not folded until the backup is deleted.
