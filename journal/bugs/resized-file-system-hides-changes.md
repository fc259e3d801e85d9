# `--files` omitted changes beyond a shrunk file system, and warned after NTFS had grown

- **Found by** a model tester of [the unreleased fix](changes-beyond-file-system.md), with `shrunk_file_system_hides_trailing_changes`.
- **Symptom.** ext4 was shrunk from 320 to 100 MiB, and data was written at 200 MiB: no warning, and exit code 0. After `ntfsresize`, a correct list had a warning and exit code 1.
- **Cause.** The larger of the two sizes counted as compared. `ntfsresize` rounds down to whole clusters, and puts the backup boot sector into the partition's last sector, which then does not follow the file system's.
- **Fix.** The later size counts. The partition's last sector belongs to NTFS if it equals the boot sector.
- **Cost.** Writes of the earlier file system beyond the new end also cause the warning.
- **Tests.** `ChangedFileListTest`: `failsWhenBytesBeyondEndOfShrunkFileSystemDiffer` and `listsFilesOfGrownNtfsWithItsMovedBackupBootSector`.
