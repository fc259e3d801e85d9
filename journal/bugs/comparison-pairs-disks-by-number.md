# `differing_bytes` compared different disks

- **Found by** a model's reading of the code. The losing side deletes its group and creates it again with another order of disks. A block that moved to another disk counted as equal.
- **Cause.** The comparison paired the disks with the fork's by number. So did `group diff`.
- **Fix.** A backup records the fork's disk names if their numbers differ, and the comparison pairs disks by name. A copy of such a backup takes its sender's result.
- **Limit.** A figure that an earlier release logged stays.
- **Test.** `ReorderedDisksTest`.
