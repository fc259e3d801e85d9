# A disk that was added during a handover stayed with its source

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** After the completion, the source still wrote to that disk. A target with a higher number fenced the source there at its attach, while the guest still ran on the source.
- **Cause.** The handover listed only the disks of its declaration.
- **Fix.** A spec change adds the new disks to the handover, so they are admitted and fenced like the others. `--complete` does not wait for them, because the guest may not have them.
- **Found on the way.** A source's first attach to another of its disks cancelled a handover to a higher number, and fenced that number. A claim now cancels nothing if its number owns another of the disks.
- **Cost.** One stored field at feature level 2. Without `--instance`, the first client of the added disk on the target's node is taken for the target, as on any other disk, even if it is the source or a tool.
- **Test.** `HandoverTargetsTest.addedDiskMovesWithTheOthers`, and the two after it.
