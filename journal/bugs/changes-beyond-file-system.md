# `--files` omitted changes beyond the end of a file system

- **Found by** a model's reading, and reproduced on images of ext4, XFS and NTFS.
- **Symptom.** Data that was written between a file system's end and its partition's gave an empty list, and exit code 0.
- **Cause.** A partition with a known signature counted as wholly compared.
- **Fix.** Each lister reads its file system's size. Differing bytes beyond its end are named, with exit code 1. NTFS's backup boot sector counts as a part of it.
- **Cost.** One or two more child processes for each side.
- **Test.** `ChangedFileListTest.failsWhenBytesBeyondEndOfFileSystemDiffer`. `listsFilesOfNewNtfsWithItsBackupBootSector` guards against a false warning.
