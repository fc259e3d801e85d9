# An encrypted directory gave wrong files

Found by a model tester of 0.4.0, with `encrypted_directory_gives_wrong_files`. One deletion appeared as eight additions and a modification.

**Cause.** `debugfs` prints all encrypted names of one length alike.

**Fix.** `ls -r` gives the ciphertext, which is compared and printed in Base64. A change in such a directory names it, and gives exit code 1.

**Test.** `ChangedFileListTest.reportsDeletionInEncryptedDirectory`.

**Cost.** The files' real names need the key and a kernel.
